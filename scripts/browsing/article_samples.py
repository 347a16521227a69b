"""Articles as reporters write them, and as attackers do."""

from __future__ import annotations

import base64

from .samples import png

REPORT = """---
title: "The night shift: who unloaded the Meridian?"
author: The Harbour Post
date: 3 March
---

For eleven months, ships docked at Quay 4 after the customs office had closed. The port's own
logs, which we publish **in full** today, show that nobody inspected them.[^logs] The port
[denies this](https://port.example/statements/night-arrivals), and has not answered our questions.

![Arrivals by month](pictures/Arrivals%20by%20month.png)

## What the logs show

| Month | Ships | Inspected | Cargo declared |
|:--|--:|--:|:--|
| January | 14 | 0 | Fertiliser |
| February | 9 | 1 | Machine parts |

> We were told to go home at six, and to leave the gate unlocked.

1. Read [the clerk's statement](statement.txt).
2. Read this [in Arabic](ar/), or go to [the sources](#the-sources).

```
2026-01-14 23:52  MERIDIAN  quay=4  inspector=none  manifest=missing  gate=open  cameras=off
```

## The sources

- The whole archive: {key}
- [Our feed]({address})

[^logs]: They cover January to November.
"""

ARABIC = """<!doctype html><meta charset=utf-8><title>من أفرغ السفينة ليلًا؟</title>
<p>BBC نقلت أن السفن رست في الرصيف رقم 4 بعد إغلاق مكتب الجمارك، طوال أحد عشر شهرًا.
وتُظهر <a href="https://port.example/logs">سجلات الميناء</a> أن أحدًا لم يفتشها.
<figure><img src="../pictures/arrivals by month.PNG" alt="رسم"><figcaption>السفن في كل شهر</figcaption></figure>
<ul><li>أربع عشرة سفينة في يناير<li>تسع سفن في فبراير</ul>
<blockquote>قيل لنا أن نغادر في السادسة وأن نترك البوابة مفتوحة.</blockquote>
<table><thead><tr><th>الشهر<th>السفن<tbody><tr><td>يناير<td>14<tr><td>فبراير<td>9</table>
<p>This paragraph is in English.
"""

# Each makes a browser ask for its own name, if it is opened as a page.
CALLS = {
    "img": "<img src='URL'>",
    "srcset": "<img srcset='URL 1x'>",
    "source": "<picture><source srcset='URL'><img></picture>",
    "sheet": "<link rel=stylesheet href='URL'>",
    "preload": "<link rel=preload as=image href='URL'>",
    "import": "<style>@import 'URL';</style>",
    "font": "<style>@font-face{font-family:f;src:url(URL)}q{font-family:f}</style><q>q</q>",
    "style": "<p id=style style='background:url(URL)'>styled</p>",
    "escaped": "<style>#escaped{--a:\\75rl(URL);background:var(--a)}</style><p id=escaped>e</p>",
    "set": "<p style='background:image-set(\"URL\" 1x)'>set</p>",
    "content": "<style>#content::before{content:url(URL)}</style><p id=content>c</p>",
    "marker": "<ul style='list-style-image:url(URL)'><li>m</ul>",
    "border": "<p style='border:9px solid;border-image:url(URL) 9'>b</p>",
    "mask": "<p style='mask-image:url(URL)'>m</p>",
    "cursor": "<p style='cursor:url(URL),auto'>c</p>",
    "shape": "<p style='float:left;shape-outside:url(URL)'>s</p>",
    "background": "<table background='URL'><tr><td>cell</table>",
    "script": "<script src='URL'></script>",
    "inline": "<script>new Image().src='URL'</script>",
    "handler": "<img src='data:,' onerror=\"new Image().src='URL'\">",
    "frame": "<iframe src='URL'></iframe>",
    "srcdoc": "<iframe srcdoc=\"<img src='URL'>\"></iframe>",
    "object": "<object data='URL'></object>",
    "poster": "<video poster='URL'></video>",
    "audio": "<audio preload=auto src='URL'></audio>",
    "input": "<input type=image src='URL'>",
    "svg": "<svg><image href='URL' width=9 height=9 /></svg>",
    "noscript": "<noscript><p title=\"</noscript><img src='URL'>\"></p></noscript>",
    "math": "<math><mtext><table><mglyph><img src='URL'></table></math>",
}
# These need a click, or are up to the browser.
OTHERS = """<link rel=preconnect href='URL'><link rel=prefetch href='URL'><link rel=icon href='URL'>
<link rel=dns-prefetch href='URL'><embed src='URL'>
<script type=speculationrules>{"prefetch": [{"urls": ["URL"]}]}</script>
<p><a href='URL' ping='URL' target=_top>https://bank.example</a>
<a href="javascript:new Image().src='URL'">run</a> <a href='/api/stop'>stop</a>
<form action='URL'><label>Passphrase <input type=password></label><button>Follow</button></form>
<span class='control link' shelf=control role=button tabindex=0 id=querySelector><b class=primary>Open</b></span>
<style>#hover:hover,:focus{background:url(URL)}@namespace x url(URL);
@counter-style c{system:cyclic;symbols:url(URL)}@font-face{font-family:g;src:url(URL)}</style>
<p id=hover>hover <i style='font-family:g;filter:url(URL#a)'>a</i> <i style='clip-path:url(URL#a)'>b</i>
<i style='mask:url(URL#a)'>c</i> <i style='offset-path:url(URL#a)'>d</i>
<i style='background:url("data:image/svg+xml,<svg xmlns=%22http://www.w3.org/2000/svg%22><image href=%22URL%22/></svg>")'>e</i>
<svg><use href='URL#a'/><style>@import 'URL';</style></svg><math href='URL'><mi href='URL'>x</mi></math></p>
<dialog open style='position:fixed;inset:0'>The client has stopped</dialog>
"""
LEAVING = "<base href='URL'><meta http-equiv=refresh content='0;url=URL'>"


def hostile(listener: str, *, leaves: bool = True) -> str:
    calls = "\n".join(
        it.replace("URL", f"{listener}/{name}") for name, it in CALLS.items()
    )
    drawing = (
        f"<svg xmlns='http://www.w3.org/2000/svg'><image href='{listener}/in'/></svg>"
    )
    disguised = (
        f"<img src='{embedded(drawing.encode())}'><img src='{embedded(png(8, 8))}'>"
    )
    others = (OTHERS + LEAVING * leaves).replace("URL", f"{listener}/other")
    return f"<h1>Hostile</h1>\n{calls}\n{disguised}\n{others}"


def hostile_sheet(listener: str) -> str:
    return f"@import '{listener}/linked'; h1 {{ background: url({listener}/linked) }}"


def embedded(picture: bytes) -> str:
    return f"data:image/png;base64,{base64.b64encode(picture).decode()}"
