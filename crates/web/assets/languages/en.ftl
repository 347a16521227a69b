### Every text of the page and the site. docs/reference/languages.md says how to add one.
### A heading names the first file that uses its messages.

## index.html

publishing-takes-a-pass = Publishing takes a pass, which the network's stewards give to reporters. With one, stop the client and run { $command }.
files-that-may-hold-keys = Files that may hold other stories' keys ({ $option }), one on each line
your-lane = Your lane: { $lane }
monthly-cost = { $size } a month
post-tab = Post
cost-of-each-hour = That is { $size } for each hour that the client runs, whether you fetch or not, plus packet headers. The steady flow is what hides you.
cost-of-a-visit = A fast visit uses up to { $size } in the client's first ten minutes, whether you read or not, and at most five times that in a day.
steady-turns-it-off = { $command } turns it off.
with-a-pass-they-always-can = With a pass or { $option } they always can, so read in a home that has neither.
how-to-change-lane = To change, stop the client and run { $command }.
bridges-count-from-next-start = That counts from the next start: stop the client, and run { $command }.
language = Language
what-to-do = What to do
feeds = Feeds
search-titles = Search titles
keys-in-the-message = Keys in the message
change-where-files-are-saved = Change where files are saved
this-publication = This publication
viewer = Viewer
the-way-to-this-folder = The way to this folder
files = Files
how-far-this-step = How far this step has come
preview = Preview
the-feeds-entries = The feed's entries
bridges = Bridges
in-this-folder = In this folder
model-translated = A language model translated this page, and nobody has checked it. If in doubt, read the English.
the-up-and-down-arrow = The up and down arrow keys move between the rows.
stay-on-this-lane = Stay on this lane
stories = Stories
get-a-file = Get a file
publish = Publish
follow-feeds = Follow feeds
paste-a-feeds-address = Paste a feed's address, or a whole list
follow = Follow
kept-follows-and-stories = Kept follows and stories are stored on this computer, encrypted, and can be read offline. Nothing records which stories you opened.
passphrase = Passphrase
the-same-again = The same again
disk-space-for-stories = Disk space for stories, in MB
all-of-it-is-taken = All of it is taken at once, so that its size shows nothing. The newest stories are kept. With 0, only titles are.
delete-what-is-kept = Delete what is kept
stories-from-the-feeds = Stories from the feeds that you follow arrive in place of padding, before you ask. Opening one that has arrived takes no time, and nobody on the network can see it.
mark-all-as-read = Mark all as read
copy-its-address = Copy its address
unfollow = Unfollow
back-to-the-list = ← Back to the list
paste-a-key = Paste a key, or the whole message that it came in
look-up = Look up
cancel-the-look-up = Cancel the look-up
a-key-is-a-long = A key is a long code that starts with “shelf1”, and opens one file or folder. Whoever published the file gives it out, often inside a link.
size = Size
saves-in = Saves in
change = Change
copy-link = Copy link
try-another-copy = Try another copy
close = Close
download-with-the-browser = Download with the browser
search-the-text = Search the text
find-names = Find names
try-again = Try again
you-will-see-what = You will see what is about to go, and what it may reveal, before anything is sent.
check-for-a-raise = Check for a raise
options = Options
leave-out-these-names = Leave out these names or patterns, one on each line
include-hidden-files = Include hidden files
index-the-text = Index the text, so that readers can search it
for-a-new-edition = For a new edition, the last one's key. You pay only for what has changed
review-with-these-options = Review with these options
choose-a-file-or-folder = Choose a file or folder
before-you-publish = Before you publish
use-a-copy-without-positions = Use a copy without positions, names, devices and times
publish-for-good = Publish for good
cancel = Cancel
a-feed-brings-your-stories = A feed brings your stories to its followers, and proves that they are yours. It also links them to each other.
choose-a-feeds-secret-file = Choose a feed's secret file
make-a-new-feed = Make a new feed
the-name-that-followers-see = The name that followers see
choose-where-to-keep-it = Choose where to keep it
its-address-for-readers = Its address, for readers
list-its-entries-to-correct = List its entries, to correct one
do-not-correct-it = Do not correct it
title = Title
the-storys-key = The story's key
the-number-that-it-corrects = The number that it corrects, if any
copies = Copies
more-copies-make-a-story = More copies make a story harder to silence by taking its servers. Each publishes the story and the feed's page once more. You see the whole cost before anything is posted.
post = Post
transfers = Transfers
transfers-outlast-the-tab = Transfers go on if you close this tab.
a-saved-document-can-contact = A saved document can contact the internet when you open it in another program, so open doubtful ones offline.
unfinished-saves = Unfinished saves
these-are-pieces-of-documents = These are pieces of documents, in hidden folders. To finish one, paste its key and save it again.
unfinished-publishing = Unfinished publishing
the-client-keeps-no-file = The client keeps no file names. To finish, or to see a key again, choose the same file again or repeat the post. What has gone up is not paid for twice, unless the file has been changed or moved since.
forget-it = Forget it
outside-a-fast-visit-two = Outside a fast visit, two servers that compare what they see can link you to a file.
other-lanes = Other lanes
lane = Lane
speed = Speed
a-month = A month
a-rare-lane = A rare lane is a smaller crowd to hide in.
stop-the-client = Stop the client
you-connect-only-through-bridges = You connect only through bridges.
blocked-or-watched-use-bridges = Blocked or watched? Use bridges
a-bridge-is-an-unlisted = A bridge is an unlisted way in, which looks like an ordinary website. Get three, from different volunteers.
paste-all-of-your-bridges = Paste all of your bridges' lines
use-these-bridges = Use these bridges
use-none = Use none
what-others-can-see = What others can see
whoever-watches-your-connection = Whoever watches your connection
sees-that-you-run-lanternshelf = sees that you run Lanternshelf, on which lane and when.
your-proxy-may-disguise-that = Your proxy may disguise that.
they-cannot-tell-whether = They cannot tell whether you fetch, or what.
one-volunteers-server = One volunteer's server
knows-your-address = knows your address or the file, never both. Two that work together, at both ends of your path, can link them, and can learn what you follow.
whoever-searches-this-computer = Whoever searches this computer
finds-the-files = finds the files that you saved. Lanternshelf stores no keys and no history, and follows and stories only if you keep them, encrypted.
whoever-watches-sees-when = Whoever watches sees when you start. If you start just as a story breaks, they can guess why.
path = Path
go = Go
up = Up
choose-this-folder = Choose this folder

## site/parts.html

needs-script = This reader needs JavaScript and WebAssembly. Turn them on for this page, or install the Lanternshelf program, whose commands need neither.
needs-web-assembly =
    This reader needs WebAssembly, which this browser lacks or has turned off.
    Update the browser, or use another. Tor Browser allows it only at the Standard level, and Lockdown Mode only for sites that you exempt.
    If you need those protections, keep them, and install the Lanternshelf program on a computer instead.
copy-that-needs-no-trust = For a copy that needs no such trust, save { $file }, check it as the readers' guide says, with the network's signing key from someone you trust, and open it from your disk. Or install the Lanternshelf program.
the-reader-as-one-file = the reader as one file
read-without-showing-what = Read without showing what you read
this-page-fetches-news-documents = This page fetches news, documents and films from a network that volunteers run. It is free, and needs no account.
your-phone-company-or-wi = Your phone company or Wi-Fi owner sees that you use Lanternshelf, but not what you read.
to-hide-that-it-uses = To hide that, it uses data all the time that it is open, even while you read nothing.
do-you-pay = Do you pay for the data that you use?
keep-your-ways-into = Keep your ways into the network under a passphrase
the-first-servers = The first servers that you connect to see your address. Without a passphrase this file picks new ones each time that you open it, and each new one could be a spy's.
yes-save-data = Yes: save data
no-be-fast = No: be fast
nothing-connects-until-you-answer = Nothing connects until you answer. If Lanternshelf is blocked or risky where you are, first paste a bridge below, which is a secret way in.
paste-bridges-again = Do so even if you have done it before.
this-file-keeps-bridges = This file keeps bridges only under a passphrase.
your-file-opens-within = Your file opens within a minute, at a random time. Too few people start with you to hide a request right now.
open-it-now-anyway = Open it now anyway
whoever-runs-this-website-could = Whoever runs this website could alter it to spy on you.
begin-with-a-fast-visit = Begin with a fast visit
each-tab-has-a-lane = Each tab has a lane of its own, and costs this much.
without-a-passphrase-this-file = Without a passphrase, this file forgets what the day's earlier visits have cost.
this-browser-could-not-store = This browser could not store your bridges. Keep their lines, and paste them again when you next load this page.
keep-this-tab-open-until = Keep this tab open until a save has ended, or it starts again. A folder comes as a zip.
keep-saves-under-a-passphrase = Keep saves under a passphrase
if-this-tab-is-closed = If this tab is closed, open the page again and unlock your saves, and they go on. A folder comes as a zip.
keep-your-follows = Keep your follows for your next visit
they-stay-in-this-browser = They stay in this browser, encrypted. Whoever searches this device sees that you keep something, and roughly how much, but not what. Nothing else that you open is recorded. A lost passphrase cannot be recovered.
this-browser-has-no-room = This browser has no room to keep your newest follows or saves. Keep this tab open until they have ended, or free some space.
whoever-searches-this-device = Whoever searches this device
finds-the-files-that-you-saved = finds the files that you saved, and your browser's history. That keeps any link that you opened, with its key, and your browser may sync it to your account. To keep a key out of it, use a private tab, or paste the key into this page. No server is sent the part of a link after the #.
this-page-stores-your-guards = This page stores your guards, lane, bridges and the time of your last visit, and no keys.
with-a-passphrase-this-file = With a passphrase, this file stores your guards, bridges and the time of your last visit.
it-stores-follows-and-unfinished = It stores follows and unfinished saves only if you ask, under a passphrase.
erase-that = Erase that
can-you-trust-this-copy = Can you trust this copy?
whoever-serves-this-site-sees = Whoever serves this site sees that you came. They could also alter it, for you alone, and then learn all that you read. No page can check itself.
no-website-can-alter = No website can alter this file. Whoever gave it to you could have, so check its signature as the readers' guide says.
page-did-not-load = The reader did not load. Check your connection, and load the page again.

## language.js

# The client's or the browser's own words, which are in English.
untranslated = { $text }

## transfers.js

comma = { ", " }
# In Arabic script a raised dot would pass for a zero.
between-facts = { " · " }
keep-this-key-somewhere-safe = Keep this key somewhere safe.
it-is-not-stored = It is not stored, and nobody can make it again.
until-you-copy-post = Until you copy, post or clear it, whoever has this computer and the unchanged file can make it again.
the-client-stopped-first = The client stopped first, so copying it no longer keeps whoever has this computer and the unchanged file from making it again. To end that, run `lanternshelf open` and press “Forget it”.
failed-no-file-was-saved = Failed; no file was saved.
failed-there-is-no-key = Failed; there is no key.
failed-the-post = Failed; the post is not confirmed.
cancel-this-save = Cancel this save?
cancel-the-save = Cancel the save
cancel-this-publish = Cancel this publish?
cancel-the-publish = Cancel the publish
cancel-this-post = Cancel this post?
cancel-the-post = Cancel the post
your-downloads = your downloads
transfer-about = { $name } in { $place }, { $date }
the-fetched-so-far = The { $done } fetched so far will be deleted, with anything that an earlier run left of it.
it-will-have-no-key = It will have no key, so nobody can read what has gone up.
post-may-still-appear = If the servers have it already, it will still appear.
go-on-with-it = Go on with it
without-a-copy = Without a copy of it, nobody can get the file.
forget-this-key = Forget this key?
forget-the-key = Forget the key
keep-it = Keep it
from-place = from { $place }
to-place = to { $place }
transfer-news = { $name }: { $news }
review-again = Review again
resume = Resume
resume-now = Resume now
download-it-again = Download it again
go-on-in-this-tab = Go on in this tab
pause = Pause
save-elsewhere = Save elsewhere
clear = Clear
post-to-a-feed = Post to a feed
names-that-had = Names that had to be changed
done-of-size = { $done } of { $size }
posting-on-a-slow-lane = Posting. On a slow lane this takes a minute or more.
fetching = Fetching: { $amount }
publishing = Publishing: { $amount }
collecting-the-servers-receipts = Collecting the servers' receipts…
save-is-held = This save goes on by itself within a minute. To start at a random time hides you better.
another-tab-is-saving = Another tab has this save. It goes on here once that tab is closed.
save-is-waiting = Nothing is arriving, at { $amount }. This save goes on by itself as soon as the network answers.
publish-is-waiting = Nothing is going up, at { $amount }. This publish goes on by itself as soon as the network answers.
paused-at = Paused at { $amount }.
verified-and-handed = Verified, and handed to your browser. Look in its downloads.
posted-as-no-followers = Posted as no. { $number }. Followers will see it at { $date }.
verified-and-saved = Verified and saved.
published-every-block = Published. Every block is on three servers.
save-has-stalled = waiting for the network
time-left = about { $time } left
post-became-dearer = Another machine has just posted with more copies. Cost: { $amount } more than was said.

## pdf-find.js

searched-only-readable =
    Searched only what could be read: { $searched } of { $count ->
        [one] { $count } page
       *[other] { $count } pages
    }.
searched-only-arrived =
    Searched only what has arrived: { $searched } of { $count ->
        [one] { $count } page
       *[other] { $count } pages
    }.
find-in-this-pdf = Find in this PDF
find = Find
find-the-next-match = Find the next match
find-the-match-before = Find the match before
fetch-all-and-search-every = Fetch all { $size }, and search every page
searching-from-page = Searching from page { $page }…
the-search-broke-off = The search broke off. { $reason }
match-on-page = Match { $number } of { $count }, on page { $page }.
no-match = No match.
its-lines-were-joined = Its lines were joined by a guess, so the document may not say this.
pages-maybe-unsearched =
    { $count ->
        [one] { $count } page
       *[other] { $count } pages
    } may have text that cannot be searched, such as a scan.
pages-without-text =
    { $count ->
        [one] { $count } page has
       *[other] { $count } pages have
    } no text to search.
this-pdf = This PDF

## summary.js

to-publish-folder =
    To publish: the folder “{ $name }”, { $count ->
        [one] { $count } file
       *[other] { $count } files
    }, { $size }
to-publish-file = To publish: “{ $name }”, { $size }
unread-unknown-format = a format that is not known
unread-data-track = a track of data
unread-too-large = too large
unread-too-deep = nested too deeply
unread-too-many = too many details
unread-broke-off = the check broke off
unread-not-drawn = could not be examined for covered text
title-and-count = { $title }: { $count }
files-say-where-they-were = Files say where they were made. Readers can find the place on a map.
how-to-remove-positions = Photos and videos can be cleaned here. From a PDF or another file, take the picture out and put in a clean copy, or remove the position with another tool.
nothing-in-the-folder-fits = Nothing in the folder fits “{ $pattern }”, so it leaves nothing out.
this-is-a-new-edition = This is a new edition of “{ $base }”. The old key still opens the old one, and whoever has both keys can see that they are related.
its-search-index-adds =
    Its search index adds { $size }, and does not cover { $count ->
        [one] { $count } file
       *[other] { $count } files
    }.
readers-will-not-be-able = Readers will not be able to search its text.
time-about-on-the-lane = Time: about { $time } on the { $lane } lane.
these-details-could-identify = These details could identify you or a source. They will be published as they are.
videos-that-will-stall = Videos that will stall
readers-can-open-the-keys = Readers can open the keys in these files. Make sure that none is an earlier edition's.
files-with-keys = Files with keys
files-only-partly-checked = Files only partly checked
files-not-checked = Files not checked
more-files-not-checked-too = More files not checked, too many to list: { $unlisted }
left-out = Left out
files-and-folders = Files and folders
no-check-finds-everything = No check finds everything, and none reads what the documents say or show.
publishing-cannot-be-undone-whoever = Publishing cannot be undone. Whoever has the key can read all this, names too.
this-summary = This summary is of a clean copy, saved as { $path }. The original is unchanged. { $caution }
not-cleaned-and-left-out = Not cleaned, and left out: { $count }
text-is-covered = Text is covered, but not removed. Readers can copy it and search for it.
media-is-hidden = Picture or sound is hidden, but not removed. Readers can bring it back.
in-file = in { $name }
details-in-files =
    { $kind }: { $values } in { $count ->
        [one] { $count } file
       *[other] { $count } files
    }
hashes-for-a-court = SHA-256 of each original, for a court
detail-covered-text = Covered text
detail-hidden-media = Hidden picture or sound
detail-gps-position = GPS position
detail-place = Place
detail-network-address = Network address
detail-author = Author
detail-last-handled-by = Last handled by
detail-comment-or-change-by = Comment or change by
detail-owner = Owner
detail-sender-or-recipient = Sender or recipient
detail-person-named = Person named
detail-mail-address = Mail address
detail-account = Account
detail-folder-path = Folder path
detail-organisation = Organisation
detail-copyright = Copyright
detail-unshown-text = words that no page shows
detail-serial-number = Serial number
detail-computer-or-printer = Computer or printer
detail-make-or-model = Make or model
detail-software = Software
detail-time-zone = Time zone
detail-time = Time
detail-document-id = Document id
detail-other-text = Other text
unread-damaged = damaged
unread-encrypted = encrypted
how-to-remove-covered-text = If it is meant to be secret, delete it with a tool that applies redactions, or publish pictures of the pages instead. Then check the new file.
how-to-remove-hidden-media = A clean copy is without it. If only recoding can remove it, cleaning says how.
clean-copy-can-identify = The picture itself can still identify the camera, by its sensor's noise and its way of coding. What it shows and its sound can identify a place or a person.
video-will-stall = Video will stall, since a reader's visit carries { $megabits } Mbit/s. Make a smaller one, and clean that: { $command }

## site/vault.js

kept-is-deleted = What was kept has been deleted.
that-is-not-the-passphrase = That is not the passphrase that your follows and saves are kept under.
your-follows-and-saves-were = Your follows and saves were kept by a newer version of this page. Reload it.

## allowance.js

this-allowance-would-stand-out = This allowance would stand out
spend-it-anyway = Spend it anyway
wait = Wait
asking-the-stewards = Asking the stewards…
the-allowance-shown = The allowance shown is the latest that the client has heard of.
your-allowance = Your allowance: { $text }.

## arriving.js

how-much-has-arrived = How much has arrived
loading-size = Loading { $size }…

## article-files.js

picture-past-limit = Picture not shown: the article has too many, or too large
the-picture-is-not-here = The picture is not here yet
the-article-has-too-many = The article has too many, or too large.
picture-failed = Picture not shown. { $reason }
picture-damaged = Picture not shown: it is damaged
style-sheets =
    { $count ->
        [one] { $count } style sheet
       *[other] { $count } style sheets
    }
pictures =
    { $count ->
        [one] { $count } picture
       *[other] { $count } pictures
    }
fetch-both = Fetch { $sheets } and { $pictures }
fetch-files = Fetch { $files }
in-brackets = ({ $text })
outside-picture-not-fetched = Outside picture, not fetched: { $address }
picture-not-included = Picture not included: { $name }
picture-of-other-kind = Picture not shown: { $name } is no PNG, JPEG, GIF or WebP of up to 20 MB
unnamed-picture-of-other-kind = Picture not shown: it is no PNG, JPEG, GIF or WebP of up to 20 MB

## article-links.js

lanternshelf-does-not-open = Lanternshelf does not open it. A visit could show that site, and whoever watches your connection, who you are and that you read this article. If you need it, use Tor Browser, and not right away.
you-are-asked-because = You are asked because this article's styles can hide or disguise its buttons.
back-to-the-article = Back to the article
is-not-included = ({ $name } is not included)
the-article-has-no-such = The article has no such place.
outside-link = (outside link: { $address })
this-link-leads-outside-lanternshelf = This link leads outside Lanternshelf
copy-the-address = Copy the address
copied-the-address = Copied the address.
the-browser-did-not-let = The browser did not let the page copy it.
open = Open
key-ending = key { $ending }
open-the-key = Open the key { $ending }?
looking = Looking…
feed-fingerprint = feed { $fingerprint }
following = Following
follow-the-feed = Follow the feed { $fingerprint }?

## article.js

the-article-in-the-frame = The article in the frame is the publisher's. It runs nothing and contacts nobody.
this-is-what-readers = This is what readers will see. They also get the whole source, with any comments and hidden text.
it-has-styles = It has styles of its own, which can hide text and imitate buttons. Fonts and pictures that they name are not shown.
they-hide-some = They hide some of this article's text. The saved file has it.
scripts-controls-embedded-content = Scripts, controls, embedded content and notes for programs are left out of this view. The saved file has them.
formula-left-out = (A formula is left out here. The saved file has it.)
control-left-out = (A field or button is left out here. The saved file has it.)
drawing-left-out = (A drawing or frame is left out here. The saved file has it.)
the-article = The article
this-article = This article is not in UTF-8 or the encoding that it names, so some characters are wrong.
some-of-this-articles-style = Some of this article's style sheets are not here. Without them, numbers can run together or lose their signs.
missing-from-preview =
    { $count ->
        [one] { $count } link or picture names a file
       *[other] { $count } links or pictures name files
    } that readers will not get. Publish a folder that holds all of them, with the article as index.md or index.html.

## bridges.js

whoever-watches-your-connection-will-see = Whoever watches your connection will see you connect to Lanternshelf's public servers.
bridges-set =
    { $count ->
        [one] { $count } bridge is
       *[other] { $count } bridges are
    } set.
no-bridge-is-set = No bridge is set.
connect-without-bridges = Connect without bridges?
connect-directly = Connect directly
keep-the-bridges = Keep the bridges

## documents.js

some-of-this-file = Some of this file may be missing here: it is damaged, too long or in an encoding that it does not name, or it has parts that cannot be read, such as scans and inner files. The saved file has it all.
this-is-only-the-start = This is only the start.
this-is-the-documents-text = This is the document's text, without its layout and pictures.
fetch-all = Fetch all { $size }
attachments =
    { $count ->
        [one] { $count } attachment
       *[other] { $count } attachments
    }
messages =
    { $count ->
        [one] { $count } message
       *[other] { $count } messages
    }
save = Save
show-more-of-the-other = Show more of the other { $count }

## feeds.js

a-new-feed = A new feed
count-is-new = new
changed-an-entry = Changed an entry
closed = Closed
all-stories = All stories
new-view = New
feed-forked = { $feed } has changed or dropped an entry. Its secret may have been stolen.
feed-unconfirmed = { $feed } may have newer stories, which the servers that you reach it through are not passing on.
feed-incomplete = { $feed } has entries that cannot be read just now. They may correct those that are shown.
the-networks-front-page = The network's front page
fingerprint = Fingerprint { $fingerprint }
compare-the-fingerprint = Another feed that you follow has a name like this one. Anyone can take any name, so compare the fingerprint with the source's own.
this-feed = This feed
its-owner-has-closed = Its owner has closed this feed, so nothing more will come.
not-checked-while-offline = Not checked while offline
looking-for-its-newest-stories = Looking for its newest stories…
nothing-has-come-yet = Nothing has come yet
not-found = Not found: it has no entry yet, or it is on another network
it-has-no-entries = It has no entries

## field.js

go-faster-for-one-hour = Go faster for one hour
go-faster-for-four-hours = Go faster for four hours
ask-faster-for-one-hour = Go faster for one hour?
ask-faster-for-four-hours = Go faster for four hours?
faster-lane-is-seen = Whoever watches your connection will see that you have chosen the faster lane, as people do who fetch or publish something large. They will not see what it is for, or when you are done.
it-does-not-stop-when = It does not stop when your file has come, since that would show the file's size. Stopping the client ends it early, and shows the same.
this-would-then-take-about = This would then take about { $time }. The faster lane begins in about { $wait }, and needs 5 Mbit/s.
it-uses-of-data-whether = It uses { $size } of data, whether you fetch anything or not.
go-faster = Go faster
not-now = Not now
at-your-speed-this-takes = At your speed this takes about { $time }.
the-faster-lane-begins = The faster lane begins in about { $time }.
the-faster-lane-lasts = The faster lane lasts for about { $time } more.
then-play-or-save-it = Nothing is fetched until you play or save it.
the-save-begins-at-once = The save begins at once.
this-ends-the-faster-lane = This ends the faster lane. If that has begun, whoever watches your connection sees it end early, and can guess your file's size.
the-faster-lane-uses = From now to its end, the faster lane uses { $size }.

## following.js

following-its-stories-will-arrive = Following. Its stories will arrive by themselves.
following-feeds-their-stories =
    Following { $count ->
        [one] { $count } feed
       *[other] { $count } feeds
    }. Their stories will arrive by themselves.

## format.js

just-now = just now

## http.js

client-has-stopped = The client has stopped. Run `lanternshelf open` to start it again.
that-text-is-too-long = That text is too long. Paste only the part with the key.
the-client-did-not-understand = The client did not understand. Run `lanternshelf open` again.
the-fetch-failed-part = The fetch failed part of the way.
the-articles-frame-did = The article's frame did not load. Try again.

## item.js

looking-for-the-linked-file = Looking for the linked file…
at-most = at most { $amount }
save-the-whole-folder = Save the whole folder
time-to-save-it = Time to save it
expected-wait = Expected wait
posted-by = Posted by { $feed } { $fingerprint } as no. { $number } on { $date }: { $title }
no-feed-that-you-follow = No feed that you follow lists this key, so nothing here says who published it.
cannot-tell-while-locked = Your follows are locked, so this page cannot tell whether one of them lists this key or has corrected it. Unlock them to see.
none-it-has-arrived = None: it has arrived
about-time = about { $time }
untitled = Untitled
saving-see-transfers-below = Saving { $name }. See Transfers, below.
downloads-are-running =
    { $count ->
        [one] { $count } download is
       *[other] { $count } downloads are
    } running in the browser, and more would freeze this page. Use Save, or wait for one to end.
error-too-many-streams = Too many files are on their way to the browser. Use Save, or close a tab.

## keeping.js

keep-follows-and-stories-they = Keep follows and stories: they are forgotten when the client stops
unlock-your-kept-follows = Unlock your kept follows and stories
follows-are-kept = Follows are kept, and so are the stories marked “Kept”
keep-them = Keep them
unlock = Unlock
change-the-size = Change the size
the-two-passphrases-differ-type = The two passphrases differ. Type them again.
the-feeds-on-this-page = The feeds on this page stay until the client stops. Any that are still locked are gone for good.
delete-the-kept-follows = Delete the kept follows and stories?
delete-them = Delete them
the-disk-has-room = The disk has room for only { $size } of that.
stories-have = Stories have { $size }.
changing-that-takes-the-passphrase = Changing that takes the passphrase.

## key.js

copy-the-key = Copy the key
the-key-as-a-qr = The key as a QR code
the-address-as-a-qr = The address as a QR code
copied = Copied
press-ctrl-c-to-copy = Press Ctrl+C to copy
of-name = of { $name }

## links.js

the-link-holds-the-key = The link holds the key, so it opens the whole publication.
the-link-to-this-file = The link to this file
copy-it = Copy it
copied-notice = Copied.

## listing.js

search-for-words = Search for words, or a phrase in quotes
find-a-file = Find a file by its name. Its text was not indexed
searching = Searching…
fetching-the-list-of-files = Fetching the list of files…
only-and-its-folders-were = Only “{ $folder }” and its folders were searched, not the whole publication.
names-inside-zips-and-mail = Names inside zips and mail were not searched.
this-folder-is-empty = This folder is empty
items =
    { $count ->
        [one] { $count } item
       *[other] { $count } items
    }
items-showing =
    { $total ->
        [one] { $total } item
       *[other] { $total } items
    }, showing { $count }
files-with-name =
    { $count ->
        [one] { $count } file has
       *[other] { $count } files have
    } that in the name
the-first-files = The first { $count } files with that in the name
files-in-first-names =
    { $count ->
        [one] { $count } file
       *[other] { $count } files
    } in the first { $next } of { $entries } names
stop = Stop
find-more = Find more
show-more = Show more
folder = Folder

## locked.js

not-connected = Not connected

## lookup.js

key-ending-in = Key { $number }, ending in { $ending }
key-number = key { $number }
more-keys-damaged =
    { $count ->
        [one] { $count } more key is
       *[other] { $count } more keys are
    } damaged or cut short.
keys-damaged =
    { $count ->
        [one] { $count } key is
       *[other] { $count } keys are
    } damaged or cut short.
the-message-holds-keys-choose =
    The message holds { $count ->
        [one] { $count } key
       *[other] { $count } keys
    }. Choose which to look up.

## pdf-text.js

comments-form-entries-and-attachments = Comments, form entries and attachments

## pdf.js

pdf-keys = Keys: ← and → or P and N turn, Home and End jump, + and − zoom, 0 fits, / finds.
this-pages-number = This page's number is not checked. In a few edited PDFs it is wrong, and a page is skipped.
the-page = The page
fetching-page = Fetching page { $page }…
fetching-the-page = Fetching the page…
so-far = { $done } of { $total } so far
page-its-text-follows = Page { $page }. Its text follows.
of-pages = of { $count }
page-of = { $page } of { $count }
this-page-has-no-text = This page has no text that can be read out.
page-incomplete = Page { $page }: A part of this page could not be drawn as its author meant, so something may be missing.
its-comments-and-form-entries = Its comments and form entries are listed under it.
page-number-of = Page { $page } of { $count }
next = Next
next-page = Next page
previous = Previous
previous-page = Previous page
page = Page
check-by-fetching-more = Check by fetching more
the-text-of-this-page = The text of this page

## picker.js

save-files-in = Save files in
that-is-a-file-choose = That is a file. Choose a folder.
and-more-type-a-path = And { $more } more. Type a path to reach them.

## player.js

only-sound-is-played = Only sound is played. If the file has a picture, this browser cannot decode it: save the file, and open it in a player.
no-sound-is-played = No sound is played. If the file has any, this browser cannot decode it: save the file, and open it in a player.
its-length-is-a-guess = This file does not say how long it is, so the length is a guess. A jump ahead waits for all that lies between.
its-sound-is-not-played-here = Its sound cannot be played as it arrives. Save the file, and open it in a player.
the-start-is-not-played = This film was trimmed, and its first { $time } cannot be played here. Save the file, and open it in a player.
this-browser-would-show-cuts = This was edited, and this browser would play what was cut out. Save the file, and open it in a player.
this-cannot-be-played-any = This cannot be played any further: the file is damaged here, or this browser cannot decode it. Save it, and open it in a player.
this-cannot-be-shown-here = This cannot be shown here: the fetch failed, or the browser does not know the format. Try Save.
nothing-is-arriving-this-goes = Nothing is arriving. This goes on by itself as soon as the network answers.
not-the-kind-it-says = This cannot be shown here: it is not the kind of file that its name says.

## post-form.js

this-corrects-no-change = This corrects no. { $number }, “{ $title }”. Change the title, the key or both.

## post.js

few-clients-use-the-lane = Few clients use the { $lane } lane, and a feed links its posts, so whoever watches who is online can narrow them down to you. Keep the key, stop the client, and post later with “{ $command }”.
choose-the-feeds-secret-file = Choose the feed's secret file
give-the-feed-a-name = Give the feed a name first.
keep-the-feeds-secret-in = Keep the feed's secret in
post-to-name = Post to { $name }
fingerprint-its-secret = Fingerprint { $fingerprint }. Its secret is in { $file }. Whoever has that file can post, and without it you cannot.
give-this-to-readers = Give this to readers. It lets them follow, and not post.
reading-the-feed = Reading the feed…
no-entry-was-found = No entry was found.
some-entries =
    { $count ->
        [one] { $count } entry
       *[other] { $count } entries
    } of { $last }. Type the number of any other.
all-entries =
    { $count ->
        [one] { $count } entry
       *[other] { $count } entries
    }.
entry-number = No. { $number }
entry-corrects = corrects no. { $number }
entry-corrected-by = corrected by no. { $number }
correct = Correct
entry-number-and-title = no. { $number }, { $title }
nothing-was-posted-since = Nothing was posted, since the form was changed meanwhile. Press Post again.
this-client-published-the-story = This client published the story, and has been running since. Waiting some hours keeps the post apart from the upload.
it-is-safer-to-post = It is safer to post later
go-on-anyway = Go on anyway
post-later = Post later
entries-may-be-missing = Entries up to no. { $gap } may be missing, so this could repeat one, or undo a correction. Go on only if you know that it is new.
part-of-the-feed-cannot = Part of the feed cannot be read
reading-the-feed-and-the-story = Reading the feed and the story…
nothing-posted-at-that-cost = Nothing was posted. { $reason }
post-this = Post this?
post-for-good = Post for good
not-yet = Not yet
post-title-is = Title: “{ $title }”
post-feed-is = Feed: “{ $name }”, fingerprint { $fingerprint }
post-story-is =
    Story: “{ $story }”, { $size }, in { $count ->
        [one] { $count } copy
       *[other] { $count } copies
    }
it-corrects-nothing = It corrects nothing.
corrects-unread-title = Corrects no. { $number }, whose title could not be read
corrects-title = Corrects no. { $number }: “{ $title }”
it-changes-the-file = It changes the file.
followers-will-get-in-place = Followers will get “{ $story }” in place of the file of no. { $number }.
it-keeps-the-file = It keeps the file of no. { $replaces }.
a-post-cannot-be-taken = A post cannot be taken back, only corrected.

## publish.js

choose-a-file-or-folder-to-publish = Choose a file or folder to publish
making-a-clean-copy = Making a clean copy…
checking-for-location-author = Checking for location, author and device details…
step-done-of = { $doing }: { $done } of { $total }
step-done = { $doing }: { $done }
loading = Loading…
this-works-once-the-article = This works once the article is published.
readers-will-get = Readers will get { $name }.
hide-the-preview = Hide the preview
preview-the-article = Preview the article
checking-that-nothing-has-changed = Checking that nothing has changed…
nothing-was-sent-because-changed = Nothing was sent, because { $changed } changed after the summary was made. Here is a new summary.
another-tab-has-made = Another tab has made a summary, which replaces this one. Nothing was published.
its-cost = its cost

## reader.js

connecting = Connecting
connected = Connected
offline = Offline
network-busy = Network busy
per-second = { $size }/s
todays-fast-visits-are-used = Today's fast visits are used up, so files come slowly until tomorrow.
fast-visit-then = Fast visit: { $rate }/s for up to { $left } more, then { $next }/s
fast-visit = Fast visit: { $rate }/s for up to { $left } more

## results.js

it-has-all-the-words = (It has all the words, but could not be read for the phrase.)
it-matches-only-where = (It matches only where a guess has joined its lines.)
files-names-were-not-searched = Files' names were not searched: Find names does that.
an-older-version-made = An older version made this index, and may have missed words in any file.
this-search-does-not-cover =
    This search does not cover { $count ->
        [one] { $count } file
       *[other] { $count } files
    } that could not be fully indexed, such as scans and pictures.
every-file = Every file is in the index.
files-found =
    { $count ->
        [one] { $count } file
       *[other] { $count } files
    }
files-showing =
    { $total ->
        [one] { $total } file
       *[other] { $total } files
    }, showing { $count }
at-most-files-showing =
    At most { $total ->
        [one] { $total } file
       *[other] { $total } files
    }, showing { $count }
found-and-unchecked = { $found }, and { $count } that could not be checked for the phrase
not-a-match-the-index = Not a match: the index names this file, but it lacks the words.

## stop.js

ask-stop-the-client = Stop the client?
keep-it-running = Keep it running
this-ends-unfinished-transfers-none =
    This ends { $count ->
        [one] { $count } unfinished transfer
       *[other] { $count } unfinished transfers
    }. None starts again by itself, because the client keeps no keys or file names.
to-finish-a-save-later = To finish a save later, paste its key and save it again. What has arrived is kept.
to-finish-a-publish-later = To finish a publish later, choose the same file again, unchanged. What has gone up is not paid for twice.
this-breaks-downloads =
    This breaks { $count ->
        [one] { $count } download
       *[other] { $count } downloads
    } in the browser, which cannot resume.
the-keys-of-what = The keys of what you published stay on this page only until you close it.
a-post-that-is-under = A post that is under way may or may not appear.
the-feeds-that-you-follow = The feeds that you follow are forgotten.
commands-that-are-using = Commands that are using the client end too.
stop-and-lose-them = Stop and lose them
the-latest-follows-and-stories = The latest follows and stories could not be saved. Stop all the same?
client-stopped-by-you = The client has stopped, and uses no more data. Run `lanternshelf open` to start it again.
the-client-is-still-running = The client is still running, because a publish has just finished. Copy its key, then stop again.

## stories.js

stories-that-were-posted-after = Stories that were posted after you followed their feed, and that you have not seen.
this-page-has-no-record = This page has no record of earlier visits. It lists here only what was posted since you followed the feed this time.
the-feeds-that-you-keep = The feeds that you keep are locked, so their stories are not listed here.
older-stories = Older stories ({ $count })
new-stories = New stories
stories-found =
    { $count ->
        [one] { $count } story
       *[other] { $count } stories
    } found
no-title-has-all = No title has all of these words.
looking-for-the-newest-stories = Looking for the newest stories…
no-stories-yet-choose = No stories yet. Choose a feed to see why.
new-stories-cannot-be-looked = New stories cannot be looked for until the client is connected.
none-has-come-but-some = None has come, but some may be missing.
nothing-new = Nothing new.
none-is-known = None is known to be new. Look under All stories for any that you have not seen.
its-stories-leave-this-page = Its stories leave this page. To follow it again you will need its address.
unfollow-this-feed = Unfollow this feed?
keep-following = Keep following
this-feeds-address = This feed's address
whoever-has-the-address = Whoever has the address can follow this feed.

## story-row.js

opening-title = opening { $title }
how-much-has-arrived-of = How much has arrived of { $title }
this-story-is-not-kept = This story is not kept, and the client was started offline.
looking-for-copy-of = Looking for copy { $number } of { $count }…
looking-for-it = Looking for it…
waiting-for-the-network = Waiting for the network…
story-is-new = New
story-is-read = Read
kept = Kept
check-the-fingerprint = Another feed that you follow has a name like this one. Check the fingerprint.
open-title = Open { $title }
corrects-number = Corrects no. { $number }
title-corrected = Title corrected
title-corrected-more-than-once = Title corrected more than once
corrected = Corrected
corrected-more-than-once = Corrected more than once
ready = Ready
not-here-it-needs = Not here: it needs the network
could-not-be-fetched = Could not be fetched so far
fetched-when-you-open-it = Fetched when you open it
arriving = Arriving: { $share }
on-its-way = On its way

## story.js

corrected-by-no = Corrected by no. { $number }:
open-the-correction = Open the correction
was-same-file = No. { $number } was the same file, under the title “{ $title }”.
it-replaces-no = It replaces no. { $number }, “{ $title }”.
open-that-version = Open that version
the-feeds-owner-does = The feed's owner does not stand by this entry. It may have been posted by a thief.
the-feed-has-shown-two = The feed has shown two different entries under this number. Its secret may have been stolen.

## tables.js

it-has-no-sheets = It has no sheets.
sheet-number = Sheet { $number }
sheet-is-hidden = (hidden)
sheets = Sheets
this-sheet-is-empty = This sheet is empty.
the-table = The table
rows-from-to = Rows { $first } to { $last } of { $count }
rows =
    { $count ->
        [one] { $count } row
       *[other] { $count } rows
    }
previous-rows = Previous rows
next-rows = Next rows

## unfinished.js

keys-not-copied =
    { $count ->
        [one] { $count } finished publish has a key that was
       *[other] { $count } finished publishes have keys that were
    } not copied while the client ran.
a-publish-or-post-was = A publish or post was left unfinished.
the-latest-progress-was-at = The latest progress was at { $date }.
forget-all-unfinished-publishing = Forget all unfinished publishing?
forget-keys-and-unfinished =
    Forget { $count ->
        [one] { $count } key
       *[other] { $count } keys
    } and all unfinished publishing?
forget-keys =
    Forget { $count ->
        [one] { $count } key
       *[other] { $count } keys
    }?
this-destroys-the-way =
    This destroys the way to { $count ->
        [one] { $count } key
       *[other] { $count } keys
    }. Without a copy of a key, nobody can get its file. To see a key again, publish the same file, unchanged, which costs nothing.
its-key-goes-too = If a publish that is counted as unfinished had just ended, or is from an older Lanternshelf, its key goes too.
whatever-allowance-was-used = Whatever allowance was used is lost, and publishing the same thing again is paid for in full.
unfinished-about = { $size } from { $date } in { $folder }
remove-this-unfinished-save = Remove this unfinished save?
remove-it = Remove it
remove = Remove

## view.js

play = Play
view = View
read = Read

## viewer.js

this-file-does-not-end = This file does not end as a picture does, so the picture may be cut short.
to-name = to { $name }
fetch-failed-try-again = The fetch failed part of the way. Try again.
hide = Hide
show-the-source = Show the source
the-picture = The picture

## zoom.js

zoom-out = Zoom out
zoom-in = Zoom in
zoom = Zoom
full-size = Full size
fit = Fit

## film/outlook.js

film-will-stop = This plays faster than it can arrive, so it will stop now and then. To play it without stops, save it, which takes about { $time }.
film-needs-pause = This plays faster than it arrives. Pause it for about { $time }, and it will then play to its end without a stop.

## site/holding.js

file-was-set-aside = A file that you asked for earlier has not been opened, since you went on to another.
open-it = Open it
file-waits-at-the-top = A file that you asked for earlier is waiting at the top of the page.

## site/keeper.js

cannot-store-now = This browser cannot store anything now. Free some space, or try outside a private tab.
a-page-on-plain-http = A page on plain HTTP cannot keep anything under a passphrase.
the-client-was-restarted-meanwhile = The client was restarted meanwhile. Try again.
too-many-saves-are-kept = Too many saves are kept.

## site/keeping.js

keep-follows-and-unfinished-saves = Keep follows and unfinished saves under a passphrase
unlock-your-follows-and-unfinished = Unlock your follows and unfinished saves
vault-is-kept = Your follows and unfinished saves are kept
vault-is-made = Your follows and unfinished saves are now kept.
vault-is-unlocked = Your follows and unfinished saves are unlocked.
what-is-on-this-page = Kept saves end, and what has come of them is deleted. The follows on this page stay until you close it. Anything that is still locked is gone for good.
delete-the-kept-follows-and-saves = Delete the kept follows and saves?

## site/main.js

this-reader-does-not-run = This reader does not run inside another page. Open it in a tab of its own.
loading-the-reader = Loading the reader…
unfinished-saves-are-lost = Unfinished saves are lost.
tab-stopped-by-you = The client has stopped, and uses no more data. Load the page again to go on.
this-stops-the-client = This stops the client, in every tab. Your next visit gets new guards, and has no bridges, follows or unfinished saves. It does not clear the browser's history or downloads.
erase-what-this-page = Erase what this page has stored?
erase-it = Erase it
the-reader-did-not-load = The reader did not load. { $reason } Check your connection, and load the page again.

## site/save-list.js

error-finished-first = It finished before it could be cancelled.

## site/saves.js

no-room-for-file = The browser has no room for this file. Free some space, or try outside a private tab.

## site/settings.js

connect-without-your-passphrase = Connect without your passphrase?
enter-it = Enter it
it-keeps-your-guards = It keeps your guards and any bridges. Without it, whoever watches your connection will see you connect to Lanternshelf's public servers.
this-browser-has-no-bridges = This browser has no bridges under that passphrase. Unless you paste bridges, whoever watches your connection will see you connect to Lanternshelf's public servers.
cost-of-a-choice = It uses up to { $visit } in the first ten minutes, plus { $hourly } an hour.
a-photo-takes-about = A photo takes about { $time }.
as-last-time-the-lane = As last time: the { $lane } lane
hourly-cost = { $hourly } an hour.
hourly-and-visit-cost = { $hourly } an hour, plus up to { $visit } in ten minutes.
ask-connect-anew = Connect anew?
connect-anew = Connect anew
erased = What this page had stored is erased. To remove its traces from the disk, also clear this site's data in the browser's settings. Load the page again to go on.
erasing-refused = The browser refused to erase it. Close any other tabs of this page, and clear this site's data in the browser's settings. Load the page again to go on.
erased-in-another-tab = What this page had stored was erased in another tab, so this one has stopped. Load the page again to go on.
bridges-set-in-another-tab = You set bridges in another tab, so this one has stopped, and so have its saves. Load the page again to go on.

## site/transport.js

tab-crashed = The client has stopped, because it crashed at { $place }. Load the page again.
too-large-to-play = This browser cannot play this file as it arrives, and it is too large to fetch first. Save it, and open it in a player.
article = Article

## js/launch.js

the-browser-has-too-little = The browser has too little memory. Close other tabs, and try again.

## marks.js

mark-picture = picture
mark-background-picture = background picture
mark-picture-or-object = picture or object
mark-video = video
mark-sound = sound
mark-recording = recording
mark-object = object
mark-shape = shape
mark-shapes-on-some-slides = shapes on some slides
mark-drawing = drawing
mark-diagram = diagram
mark-control = control
mark-unknown-element = unknown element
mark-link = link
mark-merged-with = merged with
mark-merged-above = merged with the cell above
mark-merged-before = merged with the cell before
mark-unknown-symbol = unknown symbol
mark-unknown-number = unknown number
mark-hidden-row = hidden row
mark-hidden-column = hidden column
mark-hidden-by-its-format = hidden by its format
mark-deleted = deleted
mark-inserted = inserted
mark-hidden = hidden
mark-struck-out = struck out
mark-hidden-by-its-colour = hidden by its colour
mark-in-white = in white
mark-not-filled-in = not filled in
mark-lines-joined-by-a-guess = lines joined by a guess
mark-footnote = footnote
mark-endnote = endnote
mark-note = note
mark-marked-note = marked note
mark-speakers-note = speaker's note
mark-comment = comment
mark-text-box = text box
mark-header = header
mark-footer = footer
mark-header-or-footer = header or footer
mark-reading = reading
mark-copy = copy
mark-inner-file = inner file
mark-slide = slide
mark-chart-not-shown = chart, not shown
mark-object-not-shown = object, not shown
mark-numbers-not-shown = some numbers of lists, not shown
mark-another-version = Another version of this mail
mark-outside-the-parts = Outside the mail's parts
header-from = From
header-sender = Sender
header-reply-to = Reply-To
header-to = To
header-cc = Cc
header-bcc = Bcc
header-date = Date
header-subject = Subject
header-keywords = Keywords
header-comments = Comments
header-starts = Starts
header-resent = Resent-{ $header }
label-text-box = Text box
label-header-or-footer = Header or footer
label-attached = Attached, and only in the saved file
label-comment-on = Comment on { $cell }
label-at = At { $cell }

## review-words.js

doing-listing = Listing
doing-reading = Reading
doing-comparing = Comparing
doing-looking-for-secrets = Looking for secrets
doing-looking-for-old-keys = Looking for old keys
doing-indexing = Indexing
doing-sorting-the-index = Sorting the index
doing-pricing = Pricing
doing-checking = Checking
skipped-excluded = excluded
skipped-hidden = hidden
skipped-symbolic-link = symbolic link
skipped-device = pipe, socket or device
skipped-home = a client's home, with its secrets

## reading/src/refusal.rs

error-key-does-not-open = The key is damaged: it does not open the data that it names. Ask for the key again.
error-file-newer = This file needs a newer Lanternshelf. Update the program.
error-file-malformed = The file does not match its own checksums. Ask its publisher to publish it again.
error-offline = Offline: no server has answered for 60 s. Check your connection and try again.
error-busy = The network is busy: it has sent nothing useful for 60 s. Try again later.
error-not-found = The file cannot be found on this network. Check that it was published here, or try later.
error-unreachable = The network does not answer: too few of the file's servers were reached. Try again later.
error-key-is-for-a-file = This key is for one file, not a folder.
error-no-such-folder = The folder has no such subfolder. Look at its list of files.
error-no-base = Only a folder that version 0.6 or later has published can be the base of an edition. Publish this one without a base.
error-no-key = No key found: a key starts with "shelf1". Paste the whole key.
error-key-damaged = The key is damaged: a character is wrong, missing or extra. Copy the key again, and paste it alone.
error-key-newer = The key was made by a newer Lanternshelf. Update the program.
error-several-keys = The text holds more than one key. Paste one key at a time.
error-link-damaged = The path after the key is damaged or cut short. Copy the link again, up to its ")".
error-several-links = The text holds links to several files. Paste one key or link at a time.
error-no-address = No address found: a feed's address starts with "shelffeed1". Paste all of it.
error-address-damaged = The address is damaged: a character is wrong, missing or extra. Copy it again.
error-address-newer = The address was made by a newer Lanternshelf. Update the program.
error-several-addresses = The text holds more than one address. Paste one address at a time.
error-too-many-follows = A client can follow 256 feeds. Unfollow one first.
error-no-bridge-line = Cannot use this text: it has no bridge's line. One begins with lanternshelf-bridge-1:.
error-too-many-bridges = Cannot use this text: it has over 64 bridge lines. Three are enough.
error-bridges-lead-nowhere = None of these bridges leads to a guard in your network file. Get other bridges, or a newer network file.
error-no-faster = This client's own lane is at least as fast as field.
error-not-connected = The client is not connected. Try again once it is.
error-hold-has-begun = The hold has begun, and an early end would show when you were done. To end it all the same, stop the client.
error-not-a-file = That is a folder, and not a file.
error-not-a-folder = That is a file, and neither a folder nor a zip.
error-no-zip = This is no zip, or its end is missing.
error-zip-cut = The zip is cut short, or joined to another: it has files that its end does not list. Save it whole.
error-zip-damaged = The zip is damaged, or is cut short, or is one part of a split zip.
error-zip-overlaps = The zip is refused: its files overlap, as those of a zip bomb do.
error-zip-too-large = The zip has over 500,000 entries or over 64 MiB of names. Save it whole.
error-zip-too-deep = This lies inside more than 4 zips. Save the innermost one whole.
error-no-index = This publication has no search index. Only folders published by 0.6 or later have one.
error-too-many-unchecked = Over 1000 files could not be read for this phrase. Search for its words.
error-query-empty = Give a word or a number to search for. Signs and punctuation are not searched.
error-query-too-long = A search may have 64 words and 1000 bytes at most.
error-query-wildcard = *, ? and ~ are not supported, since only whole words are found. Give each spelling, as in: Orlov OR Orlova.
error-query-exclusion = NOT and a minus sign cannot leave words out of a search. To search for them as they stand, use quotes.
error-query-nearness = A search for words near each other is not supported. Give the words alone, or a phrase in quotes.
error-query-brackets = Brackets are not supported. OR joins the words or phrases beside it, as in: bribe Orlov OR Berg.
error-index-malformed = The search index was published in a broken form.
error-index-newer = The search index needs a newer Lanternshelf.
error-words-too-common = These words are in too many files to be searched for together. Leave some out.
error-unknown-kind = This kind of file cannot be shown here. Save it, and open it offline.
error-document-damaged = This cannot be shown: it is damaged, needs a password, or is not what its name says.
error-document-too-much = This cannot be shown: it is too large or too complex. Save it, and open it offline.
error-no-such-attachment = The mail has no such attachment.
error-no-document-worker = Documents cannot be shown safely on this computer. Restart the client.
error-article-too-long = This is too long to show as an article: the limit is 4 MB.
error-article-too-deep = This cannot be shown as an article: it is nested more than 100 deep.
error-article-parts = This cannot be shown as an article: it has over 200,000 parts.
error-article-links = This cannot be shown as an article: it has over 5,000 links and pictures.
error-article-cells = This cannot be shown as an article: its tables span over a million cells.
error-article-too-complex = This is too complex to show as an article.
error-no-article-worker = Articles cannot be shown safely on this computer. Restart the client.
error-pdf-damaged = This cannot be shown here: it is damaged, or is not a PDF.
error-pdf-locked = This PDF needs a password. Save it, and open it offline in another program.
error-no-such-page = The PDF has no such page.
error-page-too-much = This page is too large or too complex to show here. Try another page, or save the file.
error-pdf-not-arrived = This part of the PDF has not arrived yet.
error-no-pdf-worker = PDFs cannot be shown safely on this computer. Restart the client, or save the file.
error-bridge-damaged = Cannot use this text: its bridge line number { $number } is cut short or altered. Copy it again.
error-bridge-version = Cannot use this text: its bridge line number { $number } is for another version of Lanternshelf.
error-no-such-path = The publication has no file or folder "{ $name }".
error-too-large-to-read = "{ $name }" must be read whole, and has over 128 MiB. Save it, and open it in another program.
error-zip-encrypted = "{ $name }" needs a password. Save the zip whole, and open it in another program.
error-zip-mismatch = "{ $name }" is damaged: it does not match the zip's checksum or size.
error-folder-newer = The folder was made by a newer Lanternshelf.
error-folder-malformed = The folder's list of files is malformed.
error-folder-false-count = The folder's list of files gives counts or sizes that do not add up.
error-folder-bad-name = A name in the folder is empty, over 255 bytes, or could lead outside the folder.
error-folder-collision = Two names in the folder collide or are out of order.
error-folder-long-path = A path in the folder is over 2,048 bytes.
error-folder-too-large = The folder has over 10,000,000 entries or over 512 MiB of names.
error-bad-folder = This folder cannot be saved or listed; tell whoever published it: { $reason }
error-output = Cannot save the file: { $reason }.
error-zip-false-count = The zip is refused: it says that it has { $said } entries, but has { $found }.
error-zip-bad-name = The zip is refused: the name "{ $name }" is empty, too long, or leads outside it.
error-zip-duplicate = The zip is refused: it has two entries named "{ $name }".
error-zip-bomb = Refused as a zip bomb: { $packed } bytes would unpack to { $size }.
error-zip-method = "{ $name }" is packed by method { $method }, which cannot be unpacked here. Save the zip whole, and open it in another program.
error-inexact-attachment = This attachment cannot be taken out exactly: { $reason } Save the whole mail instead.
error-inexact-message = This cannot be taken out exactly: { $reason } Save the whole mailbox instead.
error-mail-cut = the mail is cut short inside it.
error-mail-encoding = its encoding is damaged.
error-mail-unknown-encoding = its encoding is of an unknown kind.
error-mail-headers = its headers are damaged.
error-mail-piece = the mail holds only a piece of it, or a note of where it is.
error-mailbox-bounds = it is not sure where the message begins and ends.
error-mailbox-quoting = it is not sure whether the mailbox has added a ">" before "From".

## reading/src

error-not-understood = The client did not understand. Open the page again.
error-too-large-in-zip = A file of over 128 MiB cannot be taken out of its zip here. Save the whole zip.
error-no-such-file = The folder has no such file.
error-item-closed = This was closed. Paste its key again.
error-too-many-keys = That is over 1,000 keys. Paste fewer.
error-no-article = That is no article.
error-no-article-file = That is no picture or style sheet that an article can use.
error-none-followed = None was followed. Address { $place } of { $count }: { $reason }
error-shorter-than-listed = The publication is shorter than its list of files says.
error-summary-outdated = This summary is old. Choose the file again.
warning-renamed = { $name } as { $saved }
warning-more-renamed = and { $count } more

## web/src

error-link-used = This link has been used or is too old. Run `lanternshelf open` for a new one.
error-one-more-key = Nothing was forgotten, since one more key would go by now.
error-cannot-open = Cannot open { $path }: { $reason }.
error-choose-a-folder = That is not a folder. Choose another.
error-key-can-be-made = This computer can still make that key again, since its notes of the publish are in use or cannot be deleted. Try again later.
error-transfers-full = The list of transfers is full. Clear some.
error-name-is-taken = Too many files have this name. Save in another folder.
error-transfer-gone = This transfer is no longer listed.
error-overtaken = This has been published or forgotten since it stopped, so going on would pay for all of it again. Review it again if you want that.
error-kept-short-passphrase = A passphrase needs 8 characters or more. Use several words.
error-kept-wrong-passphrase = The passphrase is wrong, or the file of kept follows is damaged.
error-kept-locked = The kept follows are locked. Give their passphrase first.

## src/failure.rs

error-network-file = This copy of the reader has a damaged network file: { $reason }.
error-no-web-address = No guard of this network has a web address. Use a bridge, or the installed program.
error-foreign-bridges = None of these bridges leads to a guard of this network.
error-no-bridges = No bridges are kept.
error-short-passphrase = The passphrase needs at least { $count } characters.
error-wrong-passphrase = That is not the passphrase that this browser's guards are kept under.
error-storage-damaged = What this browser has kept is damaged. Clear this page's data to get new guards.
error-no-storage = This browser cannot store anything now. Go on without a passphrase, and paste any bridges.

## client/src/status

warning-small-network =
    This network of { $count ->
        [one] { $count } server
       *[other] { $count } servers
    } is too small or too private to hide in. Do not rely on it for anonymity.
warning-few-in-network = Too few people use this network to hide a request at launch: someone who watches your line and runs a server could match it to your start. Wait a few minutes before you open anything sensitive.
warning-few-on-paths = Too few people share your paths to hide a request at launch: someone who watches your line and runs a server could match it to your start. Wait a few minutes before you open anything sensitive.
warning-few-bridges = Few bridges: yours lead to fewer than three guards, so one block or fault can cut you off. Get more, from other volunteers.
warning-clock = Clock wrong: this computer's date disagrees with the stewards'. Set the date and time; if they are right, your server list is old, so get a new network file.
warning-no-bbr = TCP BBR is not allowed here, so fast links can fail on paths that lose packets. On Linux, set net.ipv4.tcp_congestion_control=bbr with sysctl.
warning-stale-pass = The network does not accept this pass. Ask a steward for the current one.
warning-nothing-has-come = Nothing has come for 60 s. { $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = Offline: the client was started without the network, so only kept stories can be read. To go online, stop it and start it again.
warning-no-room-for-field = The servers or your connection lack the room for the field lane, so transfers are slower for now. The client tries again within ten minutes.
warning-no-room-for-lane = Network busy: servers have no room for this lane, and fast lanes give way to readers. Try later, or use a slower lane.
warning-no-room = Network busy: servers have no room for more clients. Try later.
warning-lowered = Servers are short of room, so this client runs at a lower rate for now. It goes back to its own by itself.
warning-no-path = Offline: your connection works and a guard answers, but no server behind it does. Try later; if it lasts, tell a steward.
warning-tab-unanswered = Offline: none of the network's servers answers. If other websites work, Lanternshelf may be blocked here: use bridges. Otherwise try later, or get a newer copy of this page.
warning-guards-gone = Offline: the guards in your network file have gone or changed, or something turns connections to them away. Try later, or get a newer network file. Bridges, a proxy or a new home also give this client other guards.
warning-other-version = Offline: the network's servers run another version of Lanternshelf, which this one cannot talk to. Try later if they are being upgraded, or get their version.
warning-obstructed = Offline: { $obstacles }
warning-no-bridge-answers = Offline: no bridge answers. If your connection works, they may be blocked here, so get others.
warning-proxy-unanswered = Offline: no guard answers through the proxy. Check that the proxy works; if it does, get a newer network file.
warning-no-guard-answers = Offline: no guard answers. If your connection works, the network may be blocked here (use bridges, or a proxy such as Tor) or your network file may be too old. If all of this client's own guards are down, bridges, a proxy or a new home give it others.
warning-slow-line = Connection too slow: the { $lane } lane needs { $needs } all the time, and this connection carries less, so transfers stall or fail. { $step }
warning-lane-needs = { $down } down and { $up } up
warning-lane-offer = the { $lane } lane, which needs { $needs }
warning-two-slower-lanes = Stop the client and start it on { $first }, or on { $second }, or use a faster connection.
warning-slower-lane = Stop the client and start it on { $offer }, or use a faster connection.
warning-no-slower-lane = No lane needs less, so use a faster connection.

## net/src/obstacle.rs

warning-website-unreachable = A guard's website cannot be reached.
warning-website-misleads = A guard's website answers, but does not lead to its guard.
warning-no-https = A guard or bridge has no public HTTPS address.
warning-bridge-unreachable = The bridge at { $site } cannot be reached.
warning-bridge-fails = The bridge at { $site } cannot be reached: { $reason }.
warning-bridge-silent = The bridge at { $site } does not answer.
warning-bridge-misleads = The bridge at { $site } answers, but does not lead to its guard.
warning-no-ipv4 = This computer has no route to IPv4 addresses, directly or through NAT64.

## web/src/notices/saving.rs

error-save-exists = { $path } already exists. Move it, or save under another name.
error-save-bad-name = This disk does not allow the name { $path }. Save it under another.
error-save-no-such-entry = The folder has no such file or subfolder. Look at its list of files.
error-save-deleted = What had arrived for { $path } was deleted or moved. Fetch it again.
error-save-in-use = This is being fetched to the same place already. Wait for that, or stop it.
error-save-too-large = Cannot save { $path }: this disk takes no file so large. Save it on another disk.
error-save-silent-disk = Cannot save { $path }: its disk does not answer. Bring it back, or save on another disk.
error-save-disk-full = Disk full: cannot save { $path }: { $reason }. Free some space, or save it on another disk.
error-save-disk = Cannot save { $path }: { $reason }. Save it in a folder that you can write to.
error-folder-unsaved = This folder cannot be saved; tell whoever published it: { $reason }
error-zip-part-unsaved = This part of the zip cannot be saved as a folder: { $reason } Save its files one by one.
error-kept-garbled-passphrase = Some letters of the passphrase were lost on the way. Type it, or give it in UTF-8.
error-kept-newer = The follows were kept by a newer Lanternshelf. Update the program.
error-kept-too-large = Kept stories can take 1 GiB at most.
error-kept-follows-file = Cannot use the file of kept follows: { $reason }.
error-kept-stories-file = Cannot use kept-stories, the file of kept stories: { $reason }.
error-kept-unsaved = This holds only until the client stops, unless a later save works: { $reason }.

## client/src/wallet

pass-nothing-drawn = nothing has been drawn for this period
pass-left = { $left } of { $total } is left until { $date }
pass-left-at-most = at most { $left } of { $total } is left until { $date }
pass-coming = { $left }, and { $amount } of that is still being drawn
pass-held = { $left }. Another { $amount } is held for unfinished publishing
pass-cost = Cost: { $due } of the allowance.
pass-cost-leaves = Cost: { $due } of the allowance, which leaves { $left }.
pass-cost-paid = { $cost } An earlier try has paid the other { $paid }.
pass-cannot-pay = It cannot be paid: { $reason }
pass-take-care = Take care: { $reason }
pass-clock-hours-ahead = This computer's clock is { $count } hours ahead of the stewards'. Set its date and time.
pass-clock-days-ahead = This computer's clock is { $count } days ahead of the stewards'. Set its date and time.
pass-some-stands-out = { $amount } of the allowance would stand out: a steward has not signed it. A server could tell that what it pays for has one publisher. The client asks again within ten minutes; if this lasts, tell a steward.
pass-spending-stands-out = { $amount } of what this would spend would stand out: a steward has not signed it. A server could tell that what it pays for has one publisher. The client asks again within ten minutes; if this lasts, tell a steward.
pass-stands-out = The allowance that this needs would stand out: a steward has not signed it. A server could tell that what it pays for has one publisher. The client asks again within ten minutes; if this lasts, tell a steward. Try again then. To spend it all the same, start again and agree to the warning, or add --stand-out.
pass-needed-by-others = Other publishes that are running need the rest of the allowance.
pass-still-drawing = The pass's allowance is still being drawn, or other publishes need it. Leave the client running, and try again later.
pass-wait-or-ask = Wait until it renews, or ask a steward to raise it and then refresh it. The pass's id is { $id }.
pass-too-little = The pass has { $left } of its allowance left, and this needs { $cost }. { $reason }
pass-too-little-unheld = The pass has { $left } of its allowance left, and this needs { $cost }. Another { $held } went to publishing that did not end. { $reason }
pass-rest-not-granted = Too few of the present stewards have accepted this pass to sign another { $amount } of the pass's allowance. Ask a steward.
pass-not-granted = The stewards grant this pass no allowance: it is stopped, or too few have accepted it. Ask a steward.
pass-rest-unanswered = Too few stewards have answered to draw another { $amount } of the pass's allowance. Leave the client running: it tries again within ten minutes.
pass-unanswered = Too few stewards have answered to draw the pass's allowance. Leave the client running: it tries again within ten minutes.
pass-wrong-date = This computer's date is far ahead of the stewards' lists, so the allowance cannot be drawn. Set the date; if it is right, too few stewards answer.
pass-unsaved = The allowance cannot be saved in the client's home, so none is drawn or spent. Free some room on its disk, and check that it can be written to.
pass-spent-by-a-copy = A copy of this home has spent at least { $amount } of its allowance, as happens when a home is restored from a backup. If this one was not, tell a steward.
pass-drawn-elsewhere = Another home with the same pass drew { $amount } of its allowance. If that was not you, tell a steward; if it was, ask for a pass for each.
pass-tokens-refused = Servers keep refusing the pass's tokens, so this computer's date or its list of stewards may be out of date. Check the date, leave the client running, and try again later.
pass-tokens-unchecked = No server has said whether the pass's tokens are still good, so no more were spent. Check your connection, and try again later.
pass-tokens-unsaved = Cannot save the pass's tokens in the client's home, so free some room there: { $reason }.

## web/src/notices/publishing.rs

error-ask-for-a-pass = Publishing needs a pass. Ask a steward for one.
error-bad-base = Cannot use the earlier edition: { $reason }
error-neither-file-nor-folder = That is neither a file nor a folder. Choose another.
error-publish-no-pass = Publishing needs a pass. Start the client with --pass FILE.
error-publish-pass-refused = The network refused the pass: it is retired or unknown. Ask a steward for a new one.
error-publish-no-witnesses = Too few servers answer to check the pass's tokens. Try again later.
error-publish-network-full = The network is full: its servers have no room for this. Tell a steward. Any part that went up has been paid for, which counts only if you publish the same file again.
error-publish-room-taken = The network is busy: it is nearly full, and other publishes have taken the room that is left. Try again in a minute: what went up from a named file is not paid for again.
error-publish-reclaimed = Part of the upload is gone, as the network is short of room or has just lost many servers. Publish it again.
error-publish-busy = The network is busy: it has taken nothing for 60 s. Try again later.
error-publish-unreachable = The network does not answer: too few of its servers were reached. Try again later.
error-publish-unseeded = The network offered no stored data to mix the file with. Ask a steward to seed it.
error-publish-one-courier = Only one of the network's couriers runs, and it takes two to publish without being marked. Tell a steward, or try again later.
error-publish-few-receipts = Too few servers gave receipts, so the file is not saved. Try again later: what went up from a named file is not paid for again.
error-publish-old-servers = The network's servers run an older version, which cannot check that the file is saved. Ask a steward to upgrade them: what went up from a named file is not paid for again.
error-under-way = This is being published already. Wait for that to end, or cancel it.
error-publish-cost-rose = Nothing was published, because its cost has risen: an earlier try has been finished or forgotten meanwhile. Publish it again for a new summary.
error-publish-other-content = An earlier try sent other content, which this one cannot build on. Publish it again.
error-publish-too-large = A publication holds up to 4 TiB. Publish smaller parts.
error-publish-base-lost = Part of the earlier edition is no longer on the network. Publish without a base.
error-publish-long-name = The name is longer than 1024 bytes. Rename it.
error-publish-unread = Cannot read what is to be published: { $reason }.
error-publish-no-record = Cannot keep the record that lets a publish resume: { $reason }.
error-stopped-part-way = { $reason } At least { $amount } of the allowance has been spent on it. A repeat pays only for the rest, unless what has gone up has changed.
error-source-unreadable = Cannot read { $path }: { $reason }. Check the path and its permissions.
error-source-changed = { $path } has changed since it was chosen, so there is no key. Publish it again once it is final.
error-source-removed = { $path } was moved or deleted after it was chosen, so there is no key. Publish it from its new place, or do without it.
error-source-secret = { $path } holds one of Lanternshelf's own secrets, which is never published. Leave it out.
error-source-unsearched = { $path } could not be searched to its end for Lanternshelf's own secrets, so there is no key. It may hold a damaged archive: unpack it, and publish what it holds. Or try again, with a file if this was a pipe.
error-source-home = { $path } is a client's home, whose secrets could identify you. Choose another folder.
error-source-holds-key = { $path } holds a key. An earlier edition's key opens all that you removed or changed, so leave it out. If it is another story's, publish with --allow-keys-in and this file's path, or '*' for a pipe.
error-source-folder = Cannot publish { $path }: { $reason } Publish smaller parts of it.
error-bad-pattern = Cannot use a pattern of what to leave out: { $reason }.
error-long-patterns = The patterns are too many or too long. Use fewer, with `*` for what differs.
error-pattern-inside = The pattern "{ $pattern }" cannot leave out what is inside { $path }, which goes whole or not at all. Remove that from it, or leave all of it out, or give only the paths that you mean.
error-pattern-unlisted = The pattern "{ $pattern }" cannot leave out what may be inside { $path }, which is or holds an archive that cannot be listed. Unpack it, or leave it out. To send it whole, write the pattern as "{ $whole }".
error-source-no-editions = Only a folder can be a new edition of another. Publish this without a base.
error-source-unindexed = Cannot build the search index in { $path }: { $reason }. Make room, or publish with --no-index.
error-not-cleaned = { $path } is not cleaned: { $reason }.
error-none-cleaned = { $path } holds no file that could be cleaned.
error-clean-other-format = it is not a JPEG, PNG, WebP, HEIC, MP4 or MOV
error-clean-damaged = it is damaged or cut short
error-clean-too-large = a part of it is too large
error-clean-unlisted = it is coded with "{ $name }", which may hold details. Convert it, and clean the result
error-clean-layout = it is laid out in an unusual way. Convert it, and clean the result
error-clean-broke-off = reading it broke off
error-clean-still-holds = its copy would still hold: { $left }
error-clean-needs-recoding = it has picture or sound that only recoding removes: { $hidden }. Run `{ $command }` with the length that should play, and clean the result
error-clean-changed = it changed while it was read
error-clean-not-a-file = it is a link or a special file

## web/src/notices/posting.rs

error-post-title = A title must have something visible in it, and at most 1000 bytes.
error-post-secret-in-title = The title holds one of Lanternshelf's own secrets, which is never posted. Choose another.
error-post-copies = A story can have 1 to 24 copies.
error-post-no-such-entry = The feed has no entry { $entry } on the servers that answer. If it was confirmed, try later.
error-post-shared-number = Several entries have that number, so nothing was posted. Say which one this corrects: { $choices }. A preview, as with --dry-run, shows the chosen one's title.
error-post-choice = { $entry }
error-post-choice-correction = { $entry } (a correction of { $old })
error-post-either = { $first }, or { $second }
error-post-outdated = Entry { $entry } has been corrected already, so nothing was posted. The story's newest version is entry { $newest }. To change it, post a correction of entry { $newest }.
error-post-tangled = This is entry { $entry } already, but the feed has too many branches to confirm that. The next new post joins them.
error-post-contested = This is entry { $entry } already, but another entry has that number too, and may be the one that was confirmed, so nothing was posted. If this one never printed a number, post it as a correction of entry { $entry }.
error-post-gap = Some of the feed's entries up to number { $entry } cannot be read just now, so nothing was posted: this could repeat one, or undo a correction. Try again later. If they are lost and you know that this post is new, add --despite-gaps.
error-post-fewer-copies = This is entry { $entry } already, with fewer copies. To add copies, post it as a correction of that entry.
error-post-corrected = This is entry { $entry } already, and entry { $by } corrects it, so nothing was posted. To bring it back, post it as a correction of entry { $by }.
error-post-maybe-corrected = Entry { $entry } is shown as corrected by entry { $by }, which may be of another story, so nothing was posted. If it is the same story, correct entry { $by }. If not, post this as a correction of entry { $own }.
error-post-closed = The feed is closed. Create a new one.
error-post-spoiled = Someone else with the feed's secret has made it unusable. Close it, and create a new one.
error-post-newer = The feed was last written by a newer Lanternshelf. Update the program.
error-post-no-quorum = Too few of the network's servers answer, so nothing was posted. Try again later.
error-post-unread = The feed's latest entries cannot be read just now. Try again.
error-post-contended = Too many machines are posting to this feed, so nothing was posted. Try again.
error-post-full = The servers have no room for another feed, or for more copies in this one. Tell a steward.
error-post-unconfirmed = The servers did not confirm it, but it may still appear. Run the same command again, which adds nothing twice.
error-post-story = Cannot read the story: { $reason }
error-bad-label = An entry is named by its number, or like 2-9f03c1aa if two share that.
error-no-feed-secret = This is not a feed's secret, which starts with "shelfsecret1".
error-feed-secret-damaged = The feed's secret is damaged: a character is wrong or missing. Copy it again.
error-feed-secret-newer = The feed's secret was made by a newer Lanternshelf. Update the program.
error-feed-name = A feed's name must have something visible in it, and at most 160 bytes.
error-secret-in-feed-name = The name holds one of Lanternshelf's own secrets, and all readers would see it. Choose another.
error-feed-name-taken = Too many files have this name. Choose another folder.
error-feed-file-exists = { $path } exists already, and was left as it is. Choose another name.
error-feed-file-unwritten = Cannot write { $path }: { $reason }.
error-bad-feed-file = Cannot use { $path } as the feed: { $reason }
error-feed-is-no-file = Cannot use { $path } as the feed: it is not a file.
