# B200: a PDF that had arrived waited for another tab's page

**Found by** the second tester of the clients, a model. It opened after 111 s.

**Cause.** One page was drawn at a time, and kept its turn while it waited for the network.

**A first fix** let two pages wait for the network beside one that had arrived. Then the third viewer tester, a model, opened two scans, and a third PDF waited again.

**Fix.** A worker that has waited a second for the network ends, and another starts when the pieces have come.

**Cost.** On a slow lane a page is parsed anew at each step.

**Test.** End to end, `page::a_pdf_does_not_wait_for_one_whose_page_is_on_its_way`.
