"""What leaks contain: mail, tables and attachments, and the search in them."""

from __future__ import annotations

from email.message import EmailMessage

from selenium.webdriver.common.keys import Keys

from .articles import reads
from .browser import every
from .desk import Desk, Suite
from .folders import lists, press, zipped
from .samples import page_saying, pdf, png

MARKUP = "<img src=x onerror=alert(1)>"
SCHEMAS = "http://schemas.openxmlformats.org"
RELATION = f"{SCHEMAS}/officeDocument/2006/relationships"


def relations(kind: str, *targets: str) -> bytes:
    rows = "".join(
        f'<Relationship Id="r{number}" Type="{RELATION}/{kind}" Target="{target}"/>'
        for number, target in enumerate(targets)
    )
    space = f"{SCHEMAS}/package/2006/relationships"
    return f'<Relationships xmlns="{space}">{rows}</Relationships>'.encode()


def workbook(sheets: dict[str, int]) -> bytes:
    """Each sheet has one number."""
    names = "".join(
        f'<sheet name="{it}" r:id="r{number}"/>' for number, it in enumerate(sheets)
    )
    sheet = '<worksheet><sheetData><row r="1"><c r="A1"><v>{}</v></c></row></sheetData></worksheet>'
    return zipped(
        {
            "_rels/.rels": relations("officeDocument", "xl/workbook.xml"),
            "xl/workbook.xml": f'<workbook xmlns:r="{RELATION}"><sheets>{names}</sheets></workbook>'.encode(),
            "xl/_rels/workbook.xml.rels": relations(
                "worksheet", *(f"worksheets/{it}.xml" for it in sheets)
            ),
            **{
                f"xl/worksheets/{it}.xml": sheet.format(sheets[it]).encode()
                for it in sheets
            },
        }
    )


def mail(body: str, attachments: dict[str, bytes]) -> bytes:
    message = EmailMessage()
    message["From"], message["Subject"] = "ann@port.example", f"Счёт {MARKUP}"
    message.set_content(body, charset="koi8-r", cte="quoted-printable")
    for name, content in attachments.items():
        message.add_attachment(content, "application", "octet-stream", filename=name)
    return message.as_bytes()


def a_mail_is_read_with_its_attachments(desk: Desk) -> None:
    tab = desk.tab
    rows = "".join(f'{it};"a;b";{MARKUP}{";wide" * 20}\r\n' for it in range(1, 251))
    attachments = {
        "pay.csv": rows.encode(),
        "books.xlsx": workbook({"Open": 12, "Secret": 3400}),
        "more.zip": zipped({"scan": pdf([page_saying("Deed")]), "tool.exe": b"MZ\0"}),
    }
    # As a mail program stores it, with no ending.
    desk.write("inbox/1", mail(f"Оплати в пятницу. {MARKUP}", attachments))
    desk.write("inbox/old.html", "<meta charset=windows-1251>Доклад".encode("cp1251"))
    desk.look_up(desk.publish(desk.files / "inbox"))
    press(tab, "Read old.html")
    reads(tab, "body", "Доклад")
    press(tab, "Open 1")
    tab.shows("#viewer pre", f"Оплати в пятницу. {MARKUP}")
    assert f"Счёт {MARKUP}" in tab.texts("#viewer dd")
    tab.check_fit()
    tab.check_accessibility()

    press(tab, "Read pay.csv")
    tab.click("#viewer .next")
    tab.shows("#viewer", "Rows 201 to 250 of 250")
    assert tab.texts("#viewer tbody td")[:3] == ["201", "a;b", MARKUP]
    assert not tab.value(f"{every('#item img')}.length")
    tab.check_fit()
    tab.check_accessibility()
    tab.driver.back()
    press(tab, "Read books.xlsx")
    tab.click("#viewer .sheets > :last-child")
    tab.shows("#viewer tbody td", "3400")
    tab.driver.back()
    press(tab, "Open more.zip", "Open scan")
    tab.shows("#viewer", "Page 1 of 1")
    lists(tab, "scan", "tool.exe")
    press(tab, "Open tool.exe")
    tab.shows("#viewer", "cannot be shown")
    tab.click("#way li:nth-child(2) button")
    tab.shows("#viewer", "3 attachments")


def a_message_is_found_in_a_mailbox(desk: Desk) -> None:
    envelope = b"From ann@port.example Mon Jan  4 09:00:00 2027\n"
    messages = (
        envelope
        + f"From: ann@port.example\nSubject: {MARKUP}\n\nPay {it}.\n\n".encode()
        for it in ("Berg", "Orlov")
    )
    desk.look_up(desk.publish(desk.write("post/all.mbox", b"".join(messages)).parent))
    desk.tab.fill("#filter", "Orlov")
    desk.tab.press(Keys.ENTER)
    desk.tab.shows(".snippet strong", f"{MARKUP} · ann@port.example")
    assert not desk.tab.value(f"{every('#item img')}.length")
    desk.tab.shows("#matches", "1 file")


def a_search_shows_snippets_and_what_it_lacks(desk: Desk) -> None:
    tab, inner = desk.tab, "old.zip/a.eml/pay.csv"
    for number in range(14):
        text = f"{MARKUP} Müller was not paid on day {number}."
        desk.write(f"files/notes/{number}.txt", text.encode())
    paid = mail("See the table.", {"pay.csv": "we,paid Müller\n".encode()})
    desk.write("files/old.zip", zipped({"a.eml": paid}))
    desk.look_up(desk.publish(desk.write("files/scan.png", png(9, 9)).parent))
    tab.fill("#filter", "muller PAID")
    tab.press(Keys.ENTER)
    tab.shows("#matches", "15 files, showing 10")
    tab.shows("#not-indexed", "1 file that could not")
    tab.click("#more")
    tab.until(f"{every('.snippet mark')}.length == 15")
    assert sum("onerror=alert(1)>" in it for it in tab.texts(".snippet")) == 14
    assert not tab.value(f"{every('#item img')}.length")
    tab.check_fit()
    tab.check_accessibility()

    tab.fill("#filter", '"paid muller"')
    tab.press(Keys.ENTER)
    lists(tab, inner)
    press(tab, f"Read {inner}")
    tab.shows("#viewer td mark", "Müller")
    tab.value("history.go(-2)")
    tab.shows("#matches", "15 files")
    tab.fill("#filter", "nowhere")
    tab.press(Keys.ENTER)
    tab.shows("#matches", "0 files")
    tab.shows("#not-indexed", "names were not searched")
    tab.click("#search-names")
    tab.shows("#not-indexed", "Names inside zips and mail were not searched")


SUITES = [
    Suite(
        "reader",
        [
            a_mail_is_read_with_its_attachments,
            a_search_shows_snippets_and_what_it_lacks,
        ],
    )
]
