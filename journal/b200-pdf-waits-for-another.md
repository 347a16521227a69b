# B200: a PDF that had arrived waited for another tab's page

**Found by** the second tester of the clients, a model. It opened after 111 s.

**Cause.** One page was drawn at a time, and kept its turn while it waited for the network.

**Fix.** What has arrived has a turn of its own, and two pages may wait for the network.

**Cost.** Up to three workers run at once, where one did.

**Test.** End to end, `page::a_pdf_does_not_wait_for_one_whose_page_is_on_its_way`.
