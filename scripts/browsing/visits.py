"""The reader in a browser: what it has of its own, and which of the local page's cases it shares."""

from __future__ import annotations

import os
import zipfile

from selenium.webdriver.common.keys import Keys

from . import articles, documents, folders, leaks, office, reading, stories, styles
from .article_samples import hostile
from .browser import query, wait_for
from .desk import MEGABYTE, NEWEST, Desk, Suite
from .samples import page_saying, pdf, pdf_bomb, png, write_noise
from .visitor import Visitor, at_site, is_in_profile, linked, open_held
from .ways import paste_bridges

# The page's own clock stands still, so that no wait ends. `isCrowded` plays a large network.
STILL_CLOCK_AND_CROWD = """
performance.now = () => 0;
window.calls = [];
const [post, {set}] = [MessagePort.prototype.postMessage, Object.getOwnPropertyDescriptor(MessagePort.prototype, "onmessage")];
MessagePort.prototype.postMessage = function (...message) {
  calls.push(message[0]?.name);
  post.apply(this, message);
};
Object.defineProperty(MessagePort.prototype, "onmessage", {set(listen) {
  set.call(this, listen && ((event) => {
    if (window.isCrowded && event.data?.reply?.lanes) event.data.reply.launchIsHidden = true;
    listen(event);
  }));
}});"""
# Saves then keep only their first piece in memory, as if they were far larger.
SPOOL_EARLY = """void ((post) => Worker.prototype.postMessage = function (message, ports) {
  post.call(this, message?.memoryBytes ? {...message, memoryBytes: 1} : message, ports);
})(Worker.prototype.postMessage)"""


def spooled() -> tuple[str, bytes]:
    """A mark, and a file with it that is so large that the browser would spool it to its disk."""
    mark = os.urandom(16).hex()
    return mark, b"".join(mark.encode() + os.urandom(100_000) for _ in range(120))


@at_site
def a_link_shows_its_file_and_save_leaves_no_other_copy(desk: Visitor) -> None:
    tab, (mark, content) = desk.tab, spooled()
    desk.visit(f"{desk.origin}/index.html{linked(desk, 'report.bin', content)}")
    open_held(tab)
    tab.shows("#item-name", "report.bin")
    assert not any("shelf1" in it for it in desk.site.requests)
    desk.await_all_parts()
    tab.value(SPOOL_EARLY)
    desk.save()
    assert (desk.downloads / "report.bin").read_bytes() == content
    tab.check_fit()
    tab.check_accessibility()
    wait_for(lambda: not is_in_profile(desk, mark), "the browser's copy is gone")

    # A second link goes to the client that is running.
    tab.value(f"location.hash = {linked(desk, 'second.txt', b'two')!r}")
    tab.shows("#item-name", "second.txt")
    assert "report.bin" in tab.text(NEWEST)


@at_site
def a_save_that_fits_in_memory_has_no_copy_that_a_kill_would_leave(
    desk: Visitor,
) -> None:
    """B721. A copy would last for ten seconds after the handover."""
    mark, content = spooled()
    desk.look_up(desk.publish(desk.write("held.bin", content)))
    desk.save()
    assert not is_in_profile(desk, mark)
    assert (desk.downloads / "held.bin").read_bytes() == content


@at_site
def known_bug_b721_a_kill_would_leave_chromiums_copy_of_a_larger_save(
    desk: Visitor,
) -> None:
    if desk.tab.driver.name != "chrome":
        return
    mark, content = spooled()
    desk.look_up(desk.publish(desk.write("spooled.bin", content)))
    desk.tab.value(SPOOL_EARLY)
    desk.start("#save")
    wait_for(lambda: is_in_profile(desk, mark), "a copy is there. B721 may be fixed")
    desk.await_download(set())


@at_site
def a_link_waits_after_each_start_until_the_crowd_hides_it(desk: Visitor) -> None:
    tab, page = desk.tab, (desk.site.folder / "index.html").read_bytes()
    script = f"<head><script>{STILL_CLOCK_AND_CROWD}</script>"
    desk.site.once["/still"] = page.replace(b"<head>", script.encode(), 1)
    desk.visit(f"{desk.origin}/still{linked(desk, 'tip.bin', b'one')}")
    for lane in ("reader", "desk"):
        tab.shows("#held")
        tab.shows("#warnings", "request at launch")
        assert "open" not in tab.value("calls")
        tab.value("window.isCrowded = true")
        tab.shows("#item-name", "tip.bin")
        tab.value("(window.isCrowded = false, calls.length = 0)")
        desk.choose(lane, starts_fast=True)
    tab.shows("#held")
    tab.check_fit()
    tab.click("#open-held")
    tab.shows("#item-name", "tip.bin")
    desk.await_all_parts()


@at_site
def a_folder_is_saved_as_a_zip_whose_paths_stay_inside(desk: Visitor) -> None:
    inner = {"day 1/memo.txt": b"Pay.", "photo.bin": os.urandom(70_000)}
    files = {
        "empty": b"",
        "保存/large.bin": os.urandom(2_500_000),
        "old.zip": folders.zipped(inner),
        **{f"notes/{it}.txt": b"note %d" % it for it in range(300)},
    }
    for name, content in {**files, "a\\..\\..\\up": b"up"}.items():
        desk.write(f"bundle/{name}", content)
    (desk.files / "bundle/nothing").mkdir()

    def saved(name: str) -> dict[str, bytes]:
        with zipfile.ZipFile(desk.downloads / name) as archive:
            return {it: archive.read(it) for it in archive.namelist()}

    desk.look_up(desk.publish(desk.files / "bundle"))
    desk.save()
    empty = dict.fromkeys(["保存/", "notes/", "nothing/"], b"")
    assert saved("bundle.zip") == {**files, "a_.._.._up": b"up", **empty}
    desk.save("#files [aria-label='Save 保存']")
    assert saved("保存.zip") == {"large.bin": files["保存/large.bin"]}
    folders.press(desk.tab, "Open old.zip")
    desk.save("#files [aria-label='Save day 1']")
    assert saved("day 1.zip") == {"memo.txt": b"Pay."}


@at_site
def a_paused_save_goes_on_and_a_cancelled_one_gives_no_file(desk: Visitor) -> None:
    tab, content = desk.tab, os.urandom(1000)
    desk.look_up(desk.publish(desk.write("endless.bin", os.urandom(10 * MEGABYTE))))
    desk.start()
    desk.reach(1)
    desk.steer("Pause")
    tab.shows(NEWEST, "Paused")
    paused_at = desk.progress()
    desk.steer("Resume")
    desk.reach(paused_at + 200_000)
    desk.steer("Cancel")
    tab.click("#question-yes")
    wait_for(lambda: not tab.sees("#transfers"))
    desk.look_up(desk.publish(desk.write("short.bin", content)))
    desk.save()
    assert [it.read_bytes() for it in desk.downloads.iterdir()] == [content]


@at_site
def no_fetched_file_runs_with_the_sites_origin(desk: Visitor) -> None:
    tab, away = desk.tab, f"{desk.origin}/heard"
    script = f"<script>localStorage.ran = 1; fetch('{away}')</script>"
    svg = (
        f"<svg xmlns='http://www.w3.org/2000/svg'>{script}<image href='{away}'/></svg>"
    )
    playlist = (
        f"#EXTM3U\n#EXT-X-TARGETDURATION:9\n#EXTINF:9,\n{away}.ts\n#EXT-X-ENDLIST\n"
    )
    write_noise(sound := desk.write("sound.wav", b""), 2)
    tab.value("""void ((make) => URL.createObjectURL = (blob) => {
      (window.types ??= []).push(blob.type);
      return make(blob);
    })(URL.createObjectURL)""")
    # With no sound card, Firefox gives up once it has read this.
    tab.value(
        "document.addEventListener('loadedmetadata', (it) => window.duration = it.target.duration, true)"
    )
    for name, content, selector, shown in [
        ("page.html", hostile(away).encode(), "#item", "are left out"),
        ("chart.svg", svg.encode(), "#item", "<script>"),
        ("photo.png", svg.encode(), "#item", "cannot be shown"),
        ("clip.mp4", playlist.encode(), "#item", "cannot be shown"),
        ("markup.pdf", script.encode(), "#item", "is not a PDF"),
        ("both.png", png(9, 9) + script.encode(), "#viewer img", ""),
        ("sound.wav", sound.read_bytes(), "#viewer", "Hide"),
    ]:
        desk.look_up(desk.publish(desk.write(name, content)))
        tab.click("#view")
        tab.shows(selector, shown)
        desk.save()
        assert (desk.downloads / name).read_bytes() == content
    tab.until("window.duration == 2")
    # The script is the parser's own.
    types = set(tab.value("types")) - {"text/javascript"}
    assert types == {"image/png", "audio/wav"}, types
    assert tab.value("[document.title, localStorage.length]") == ["Lanternshelf", 0]


def a_parser_that_dies_takes_nothing_with_it(desk: Desk) -> None:
    desk.look_up(desk.publish(desk.write("bomb.pdf", pdf_bomb())))
    desk.tab.shows("#viewer", "too large or too complex")
    desk.look_up(desk.publish(desk.write("deed.pdf", pdf([page_saying("Deed")]))))
    desk.tab.shows("#viewer", "Page 1 of 1")


@at_site
def a_save_goes_on_by_itself_after_an_outage(desk: Visitor) -> None:
    content, guards = os.urandom(16 * MEGABYTE), range(0, desk.net.size, 3)
    desk.publisher = desk.net.client("newsroom").home
    desk.look_up(desk.publish(desk.write("film.bin", content)))
    # The page pauses by itself, since the save might end before a busy test could.
    desk.tab.value(f"""void (window.pauser = setInterval(() => {{
      if (!{query(f"{NEWEST} progress")}?.value) return;
      clearInterval(pauser);
      {query("[aria-label^=Pause]")}.click();
    }}, 10))""")
    desk.start()
    desk.tab.shows(NEWEST, "Paused")
    desk.net.fault("kill", guards)
    desk.steer("Resume")
    desk.tab.shows(NEWEST, "goes on by itself")
    failed_at = desk.progress()
    assert failed_at > 0 and not any(desk.downloads.iterdir())
    desk.net.fault("restart", guards)
    desk.tab.shows("#connection", "Connected")
    desk.tab.until(f"{query(NEWEST)}.dataset.phase != 'waiting'")
    assert desk.progress() >= failed_at
    desk.await_download(set())
    assert (desk.downloads / "film.bin").read_bytes() == content


@at_site
def the_page_can_load_nothing_from_elsewhere(desk: Visitor) -> None:
    with articles.listening() as other:
        desk.tab.value(f"""Promise.allSettled([
          fetch("{other.url}"), Object.assign(new Image(), {{src: "{other.url}"}}).decode(),
        ]).then(() => null)""")
        desk.tab.until("troubles.length == 2")
        desk.tab.value("troubles.length = 0")
        assert not other.heard


def leaving_with_a_file_open_does_not_come_back(desk: Desk) -> None:
    desk.look_up(desk.publish(desk.write("note.bin", b"one")))
    desk.tab.until("history.state?.depth == 1")
    desk.tab.value("void (history.go = () => troubles.push('it went back'))")
    desk.tab.value("dispatchEvent(new Event('pagehide'))")
    assert not desk.tab.sees("#item")


@at_site
def an_error_page_in_the_cache_does_not_last(desk: Visitor) -> None:
    part = desk.tab.value(f"{query('[data-resource^=pacer]')}.dataset.path")
    desk.site.once[f"/{part}"] = b"Back soon"
    fetched = f"fetch({part!r}, {{cache: 'reload'}}).then((it) => it.text())"
    assert desk.tab.value(fetched) == "Back soon"
    desk.tidy()


@at_site
def the_single_file_reads_and_saves_from_the_disk(desk: Visitor) -> None:
    tab, source = desk.tab, b"# From the disk"
    page = desk.write(
        "alone/reader.html", (desk.site.folder / "lanternshelf.html").read_bytes()
    )
    desk.visit(page.as_uri() + linked(desk, "note.md", source))
    tab.shows("#welcome", "Nothing connects until you answer")
    tab.value(f"{query('#bridge-lines')}.value = 'lanternshelf-bridge-1:aaaa'")
    tab.click("#unmetered")
    tab.shows("#welcome-error", "cut short")
    tab.value(f"{query('#bridge-lines')}.value = ''")
    paste_bridges(desk)
    assert tab.text("#connection") == "Not connected"
    tab.click("#sealing summary")
    tab.fill("#seal", "short")
    tab.click("#unmetered")
    tab.shows("#welcome-error", "passphrase")
    tab.check_accessibility()
    tab.fill("#seal", stories.PASSPHRASE)
    tab.press(Keys.TAB, Keys.TAB, Keys.ENTER)
    open_held(tab)
    articles.reads(tab, "h1", "From the disk")
    assert tab.sees("#bridged") and not tab.sees("#trust-line")
    desk.save()
    assert (desk.downloads / "note.md").read_bytes() == source

    mark, content = spooled()
    desk.look_up(desk.publish(desk.write("long.bin", content)))
    tab.value(SPOOL_EARLY)
    desk.save()
    wait_for(lambda: not is_in_profile(desk, mark), "the browser's copy is gone")

    desk.visit(page.as_uri())
    tab.click("#unmetered")
    tab.shows("#question", "without your passphrase")
    tab.click("#question-no")
    assert tab.text("#connection") == "Not connected"
    tab.fill("#seal", stories.PASSPHRASE)
    tab.click("#unmetered")
    tab.shows("#bridged")


@at_site
def without_webassembly_it_says_what_to_do(desk: Visitor) -> None:
    page = (desk.site.folder / "lanternshelf.html").read_bytes()
    page = page.replace(
        b"<head>", b"<head><script>delete window.WebAssembly</script>", 1
    )
    desk.visit(desk.write("bare.html", page).as_uri())
    desk.tab.shows("#starting", "install the Lanternshelf program")
    assert "needs WebAssembly, which" in desk.tab.text()


SUITES = [
    Suite(
        "desk",
        [a_save_goes_on_by_itself_after_an_outage],
        has_own_network=True,
        is_at_site=True,
    ),
    Suite(
        "reader",
        [
            folders.back_and_forward_walk_through_folders_and_zips,
            reading.a_long_pdf_opens_at_its_first_page,
            documents.a_pdf_is_searched_only_where_it_has_arrived,
            a_paused_save_goes_on_and_a_cancelled_one_gives_no_file,
            the_page_can_load_nothing_from_elsewhere,
            a_parser_that_dies_takes_nothing_with_it,
        ],
        is_at_site=True,
    ),
    Suite(
        "reader",
        [
            leaks.a_mail_is_read_with_its_attachments,
            leaks.a_message_is_found_in_a_mailbox,
            leaks.a_search_shows_snippets_and_what_it_lacks,
            office.an_office_table_has_each_figure_under_its_heading,
            office.an_office_sheet_shows_each_value_at_its_address,
            styles.imported_styles_are_used,
            styles.figures_read_as_their_styles_set_them,
            articles.a_hostile_article_runs_nothing_and_calls_nobody,
            articles.an_article_past_a_limit_is_refused_or_waits,
        ],
        is_at_site=True,
    ),
    Suite(
        "desk",
        [
            no_fetched_file_runs_with_the_sites_origin,
            a_folder_is_saved_as_a_zip_whose_paths_stay_inside,
            leaving_with_a_file_open_does_not_come_back,
            an_error_page_in_the_cache_does_not_last,
        ],
        is_at_site=True,
    ),
    Suite(
        "desk",
        [
            a_link_shows_its_file_and_save_leaves_no_other_copy,
            a_save_that_fits_in_memory_has_no_copy_that_a_kill_would_leave,
            known_bug_b721_a_kill_would_leave_chromiums_copy_of_a_larger_save,
            a_link_waits_after_each_start_until_the_crowd_hides_it,
            the_single_file_reads_and_saves_from_the_disk,
            without_webassembly_it_says_what_to_do,
        ],
        starts_fast=True,
        is_at_site=True,
    ),
    Suite(
        "desk",
        [stories.stories_arrive_with_their_source_and_corrections],
        starts_fast=True,
        is_at_site=True,
    ),
]
