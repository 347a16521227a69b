# B1223: words in and about odd attachments were missed in silence

**Found by** a model, while reading the public mails on which Python and this program differ.

**How it showed, and why.** HTML with no name became `attachment 1.txt`, and was searched with its tags. A flowed attachment kept its breaks inside words. A second name, or one in a header that the library could not parse, was dropped.

**Fix.** Such HTML is `attachment 1.html`, and its old path still opens. Other names are shown and searched as `Attached`. A header that was not understood, or a flowed attachment, makes the mail partial.

**Test.** `no_word_in_or_about_an_odd_attachment_is_missed_in_silence`.
