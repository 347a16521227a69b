# B1752: a starved tab's timing shows when it is busy (open)

**Found by** a model tester, with [twins](../twins-on-calm-and-starved-cores.md). Chromium scored 0.62 and 0.79 beside four busy loops.

**Cause.** Not traced. That of [B1751](b1751-a-starved-clients-timing.md) is likely, with the whole browser as the session.

No fix has been tried, and there is no test.
