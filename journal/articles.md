# Showing articles

The page showed Markdown as its source and a folder with `index.html` as a list. An article has to be readable, and a stranger writes it: one request from the reader's browser gives away their address.

## Sanitising

| Option | For | Against |
|---|---|---|
| ammonia 4.2 | The usual choice | Needs three MPL-2.0 crates, which `deny.toml` does not allow. Its output is markup that the browser parses again, and keys and links would need a second pass |
| sanitize_html 0.10 | MIT | Five releases behind on html5ever, and brings second copies of phf and rand |
| **html5ever and pulldown-cmark, then a typed list of parts** | 12 new crates, no exception in `deny.toml`. Depth is checked while parsing | The list of allowed elements and the tree under html5ever are our own code |

Only the last was built; the others were judged by their dependencies and source. It won because the worker is not trusted. A flaw in it could return any string, and a policy does not stop
every request that markup can cause: `dns-prefetch` and `preconnect` are up to the browser. A reply that must decode as an enum of harmless tags cannot name one.

## The frame

The frame has `sandbox="allow-same-origin"` and no `allow-scripts`, so nothing runs in it, and the page can build its content, size it and listen to its buttons.
A frame with no origin would need a script of ours inside it, and so would have to allow scripts. WebKit may not deliver events from such a frame to the page; Safari has not been tried.

## Pictures

The first version fetched the pictures that the article named, up to 5 MB. That let the text choose which blocks a reader asks for, and in which order.
Now the folder's list alone decides, at the price of fetching pictures that no article shows.

## What went wrong

- Enter on an outside link opened the warning, and in Firefox the same key press closed it again.
- Each path was first found by a search of the folder's list. With 5,000 links and 100,000 files that is billions of comparisons outside the worker's time limit, so the list is indexed once.
- Limits on the parser did not protect the browser. A 1 MB table of spanning cells crashed Chromium's tab, and 100,000 accents on one letter froze it for 10 s on a loaded machine. Both are now bounded.
