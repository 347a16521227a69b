# Trying the site and bridges from outside

The reader in a browser, bridges and proxies had been used only as they were written. They were tried again from the docs, on 18 real servers: headless Chromium and Firefox at 390 by 800, Debian's Caddy, nginx, Tinyproxy, MicroSocks and TAYGA. No phone was used.

## What was wrong

Three of the faults have one cause. The client keeps to its bridges, but the page had ways to run a client without them for a reader who had given some. The page's words hid that. The browser's open sockets showed it.

| Id | Seen | Fix |
|---|---|---|
| B810 | A tab said "You connect only through bridges" while an older tab kept three direct links | Tabs tell each other. One with no bridges takes them, or stops if it has unfinished saves. Asking was rejected, since nobody sees a hidden tab's question |
| B811 | On a cellular line, bridges that were pasted before the metered question were "set" but not stored. After a reload the answer connected directly | They are stored at once |
| B812 | With a damaged line still in the box, the answer connected directly | The answer first uses what is in the box, and fails if that does |
| B813 | The single file said that it stores bridges. It does not, even with a passphrase | It says so, above the buttons that connect |
| B814 | After one 404 for a part, Chromium failed on reload too, since `force-cache` returns errors as well | A part that fails is asked for once more, past the cache |
| B815 | A folder with the file `q?` and the folder `q_` gave a zip that would not unpack. `x` beside `X/` clashes too where case is ignored | Folders' paths are taken first |
| B816 | Of two runs of `scripts/site` at once, one read the parsers' module while the other rewrote it, and reported success for a site with an empty module | Runs take turns. There is no test |
| B817 | Tinyproxy answers a wrong password with 401, not 407. The client said "could not connect" for a minute | Both mean a refused login |
| B818 | A reader who went to another address with a file open was pulled back to the site, in both browsers. Leaving closes the file, and closing it took a step back in the history | A page that has been left does not move the history |

The single file now [keeps its bridges](the-page-in-a-browser.md). An HTTP proxy that is given as SOCKS5 stays silent (B819). A shorter time-out would also end a slow proxy's dial, so after 3 s a second connection asks it in HTTP.

## What held

- Served from a subfolder, the web server heard the same eight requests from both browsers, and none while files were read, searched and saved. A listener that a hostile page and mail named heard nothing.
- Saves were exact, an empty file and seven odd names included. A tab that was closed in mid-save left no download. A key that came by link was in Chromium's history, icons, sessions and usage database, and in Firefox's history and icons.
- A save of 24 MiB was exact after a hidden tab, a freeze of 70 s, three killed guards and three frozen ones. It moved again 5.5 s after the freeze, on the same guards. After the kills that took 27 s in Chromium and 4 s in Firefox, once each, at a load of about 200 on 32 cores. The 27 s was not explained.
- A cold build in another folder, with another time zone and locale, gave the same bytes for every file of the site.
- With two bridges, a fetch of 1 MiB took 3 to 4 s when one was frozen or killed. With both dead, `strace` showed connections to nothing else.
- The program fetched through Caddy, nginx, both kinds of proxy with passwords, and a bridge behind a proxy that allows only port 443.
- From a namespace with only IPv6 it reached a bridge through TAYGA, with the prefix from a hosts file. Guards on loopback were reached through a stand-in translator.
