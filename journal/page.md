# The local page: who saves, who picks, and how a tab gets in

Only the chosen options were built. `measurements-0.3.md` has the timings, and [PDFs](pdf.md) have their own entry.

## The client saves, not the browser

A plain download link is less code. But a 4 GB file takes 34 hours on the reader lane, and a browser's download cannot resume
after the client restarts, cannot restore a folder, and writes the name into its download list. So **Save** runs the same
code as `fetch`, inside the client, and pausing is cancelling plus the resume that `fetch` already has. The link is still
there, since the viewers need ranges anyway.

## A picker of our own

A browser's file picker gives bytes and no path. Looking for location and author details needs random access, so the client
would have to copy the file to disk in plain text, which a reporter's laptop must not keep, and 100,000 files would be 100,000
requests. A dialog that lists folders through the client gives a path, and with it the summary, the check for changes and
resume, all shared with `publish`. The price is no drag and drop.

## Getting in

- A cookie is sent to every port of 127.0.0.1, so another user's server would get it. The token lives in the tab instead.
- The link is an argument of `xdg-open`, visible to all users. A private HTML file that redirects would hide it, but
  sandboxed browsers are commonly kept out of hidden folders such as the client's home. So the ticket works once, and the
  client looks up who owns the connecting socket. As user `nobody` a fresh ticket got 401, and then 200 as its owner.

## What the browser test found

I took `video/mp4` with `nosniff` to be inert. The test publishes an HLS playlist named `clip.mp4`, and Chromium's player
parsed it and asked for the address inside. The content security policy blocked the request, and the listener that the test
had set up saw no connection. One header between a hostile file and the reader's address is too little, so the page now reads
a file's first 8 bytes before it gives the player a URL. That costs one round trip.

Chromium retries a broken download by itself, so after an outage its own download fails about two minutes in, where the
page's Save fails after one.

## Second clicks

A double click cancelled a save because the new row was scrolled into view between the clicks. Holding the page still
fixes that one case, but a picker must change under the pointer. So one rule covers all controls: a click within 500 ms
and 8 px of the last does nothing, except on a PDF's **Next** and **Previous**. With the rule removed, the picker's test
fails and the transfers' test still passes, since nothing moves there any more and cancelling asks.

## Stopping without losing a key

`confirm()` stopped the page's polling, so a key that came during the question was never shown. The question is now a
dialog, and the stop request names the keys that were on the page when it opened. The client refuses if it has another.

## Two browsers

Our own DevTools driver spoke only to Chromium, so Selenium replaced it. The new tests found three faults that I had not
expected: a reload that broke a request locked the tab for good; `open` failed while a running client was offline, though
its stories were ready; and a PDF's progress line pushed **Next** from under the pointer.

Tests that must act during a transfer cut the client's proxy or use the slow lane, so a busy machine cannot make them late.

## Speed

The only gap to the commands was the page's own polling. Saving 10 kB took 0.69 s against the command's 0.40 s with a poll
every 200 ms, and 0.55 s against 0.50 s at 100 ms. Both runs were on an overloaded machine, the first more so (load 128
against 50 to 75), and in the first a new tab took 0.55 s.

## Checked once, outside the committed script

| Check | Result |
|---|---|
| A 23 MB H.264 video on `desk`, index at the end | Plays after 1.5 s; a seek to 100 s plays after 2.1 s |
| axe-core on the viewer, folder, picker and publish views, and the last in dark colours | No violations |
| The QR code, read from a screenshot by zxing | The key |
| A 10 MB publish on `desk`, paused at 6.8 MB | 21 s before the pause and 16 s after |
