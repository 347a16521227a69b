# B3440: a link whose brackets were encoded opened the wrong place in silence

**Found by** a model tester, at the site.

**Cause.** Only `?path=(` began a path. With `%28` the key was found and the rest passed for the message around it, so the whole publication opened.

**Fix.** `?path=%28` begins one too. A name's own brackets are encoded alike, so the path ends at a `%29` that ends the word, and is refused otherwise. The site also undoes one more round of encoding in its own address.

**Limit.** Such a link cannot be wrapped by mail as well. It is then refused.

**Test.** `link::tests::a_link_whose_brackets_were_encoded_keeps_its_path`, and `a_copied_link_is_a_web_address_that_a_chat_may_encode` in the browsers.
