### Persian. Model-translated from en.ftl, and not checked by a person.

## index.html

publishing-takes-a-pass = برای انتشار به مجوز نیاز دارید که متولیان شبکه به خبرنگاران می‌دهند. اگر مجوز دارید، برنامه را متوقف کنید و { $command } را اجرا کنید.
files-that-may-hold-keys = فایل‌هایی که می‌توانند کلید گزارش‌های دیگر را داشته باشند ({ $option })، هر کدام در یک سطر
your-lane = باند شما: { $lane }
monthly-cost = { $size } در ماه
post-tab = پست
cost-of-each-hour = یعنی { $size } برای هر ساعتی که برنامه روشن است، چه چیزی بگیرید چه نه، به‌اضافهٔ سرآیند بسته‌ها. همین جریان یکنواخت است که شما را پنهان می‌کند.
cost-of-a-visit = بازدید سریع در ده دقیقهٔ اول کار برنامه تا { $size } مصرف می‌کند، چه چیزی بخوانید چه نه، و در یک روز حداکثر پنج برابر آن.
steady-turns-it-off = { $command } آن را خاموش می‌کند.
with-a-pass-they-always-can = با مجوز یا { $option } همیشه می‌توانند؛ پس برای خواندن از پوشهٔ خانه‌ای استفاده کنید که هیچ‌کدام را ندارد.
how-to-change-lane = برای تغییر، برنامه را متوقف کنید و { $command } را اجرا کنید.
bridges-count-from-next-start = این تغییر از اجرای بعدی اثر می‌کند: برنامه را متوقف کنید و { $command } را اجرا کنید.
language = زبان
what-to-do = چه کنم؟
feeds = کانال‌ها
search-titles = جست‌وجو در عنوان‌ها
keys-in-the-message = کلیدهای درون پیام
change-where-files-are-saved = تغییر محل ذخیرهٔ فایل‌ها
this-publication = این اثر
viewer = نمایشگر
the-way-to-this-folder = مسیر این پوشه
files = فایل‌ها
how-far-this-step = پیشرفت این مرحله
preview = پیش‌نمایش
the-feeds-entries = پست‌های کانال
bridges = پل‌ها
in-this-folder = در این پوشه
model-translated = این صفحه را یک مدل زبانی ترجمه کرده و کسی آن را بازبینی نکرده است. اگر تردید دارید، متن انگلیسی را بخوانید.
the-up-and-down-arrow = با کلیدهای بالا و پایین میان سطرها جابه‌جا شوید.
stay-on-this-lane = در همین باند بمان
stories = گزارش‌ها
get-a-file = دریافت فایل
publish = انتشار
follow-feeds = دنبال کردن کانال
paste-a-feeds-address = نشانی یک کانال، یا فهرستی از نشانی‌ها را بچسبانید
follow = دنبال کردن
kept-follows-and-stories = کانال‌ها و گزارش‌هایی که نگه می‌دارید رمزگذاری‌شده روی این رایانه می‌مانند و بدون اینترنت هم خوانده می‌شوند. هیچ‌جا ثبت نمی‌شود که کدام گزارش را باز کرده‌اید.
passphrase = عبارت عبور
the-same-again = تکرار عبارت عبور
disk-space-for-stories = فضای دیسک برای گزارش‌ها، به مگابایت
all-of-it-is-taken = همهٔ این فضا یک‌جا گرفته می‌شود تا اندازه‌اش چیزی را لو ندهد. تازه‌ترین گزارش‌ها نگه داشته می‌شوند. با ۰ فقط عنوان‌ها می‌مانند.
delete-what-is-kept = حذف آنچه نگه داشته شده
stories-from-the-feeds = گزارش‌های کانال‌هایی که دنبال می‌کنید، پیش از آنکه بخواهید، به‌جای دادهٔ پوششی می‌رسند. باز کردن گزارشی که رسیده زمان نمی‌برد و هیچ‌کس در شبکه آن را نمی‌بیند.
mark-all-as-read = همه خوانده شد
copy-its-address = کپی نشانی آن
unfollow = دنبال نکردن
back-to-the-list = → بازگشت به فهرست
paste-a-key = یک کلید، یا کل پیامی را که کلید در آن آمده بچسبانید
look-up = یافتن
cancel-the-look-up = لغو یافتن
a-key-is-a-long = کلید یک کد طولانی است که با «shelf1» شروع می‌شود و یک فایل یا پوشه را باز می‌کند. کسی که فایل را منتشر کرده آن را می‌دهد، اغلب درون یک پیوند.
size = اندازه
saves-in = محل ذخیره
change = تغییر
copy-link = کپی پیوند
try-another-copy = امتحان نسخهٔ دیگر
close = بستن
download-with-the-browser = دانلود با مرورگر
search-the-text = جست‌وجو در متن
find-names = یافتن نام‌ها
try-again = تلاش دوباره
you-will-see-what = پیش از آنکه چیزی فرستاده شود، می‌بینید چه چیزی قرار است برود و چه چیزی را ممکن است فاش کند.
check-for-a-raise = بررسی افزایش سهمیه
options = گزینه‌ها
leave-out-these-names = این نام‌ها یا الگوها کنار گذاشته شوند، هر کدام در یک سطر
include-hidden-files = فایل‌های پنهان هم باشند
index-the-text = متن نمایه شود تا خوانندگان بتوانند در آن جست‌وجو کنند
for-a-new-edition = برای ویرایش تازه، کلید ویرایش قبلی. فقط هزینهٔ آنچه تغییر کرده را می‌پردازید
review-with-these-options = بازبینی با این گزینه‌ها
choose-a-file-or-folder = انتخاب فایل یا پوشه
before-you-publish = پیش از انتشار
use-a-copy-without-positions = استفاده از نسخه‌ای بدون مکان، نام، دستگاه و زمان
publish-for-good = انتشار برای همیشه
cancel = لغو
a-feed-brings-your-stories = کانال گزارش‌های شما را به دنبال‌کنندگانش می‌رساند و ثابت می‌کند که از شما هستند. همچنین آن‌ها را به یکدیگر ربط می‌دهد.
choose-a-feeds-secret-file = انتخاب فایل محرمانهٔ یک کانال
make-a-new-feed = ساختن کانال تازه
the-name-that-followers-see = نامی که دنبال‌کنندگان می‌بینند
choose-where-to-keep-it = انتخاب محل نگهداری
its-address-for-readers = نشانی آن، برای خوانندگان
list-its-entries-to-correct = فهرست پست‌ها، برای اصلاح یکی از آن‌ها
do-not-correct-it = اصلاح نشود
title = عنوان
the-storys-key = کلید گزارش
the-number-that-it-corrects = شمارهٔ پستی که اصلاح می‌شود (در صورت وجود)
copies = تعداد نسخه‌ها
more-copies-make-a-story = با نسخه‌های بیشتر، خاموش کردن گزارش از راه توقیف سرورهایش سخت‌تر می‌شود. هر نسخه گزارش و صفحهٔ کانال را یک بار دیگر منتشر می‌کند. پیش از ارسال، کل هزینه را می‌بینید.
post = ارسال پست
transfers = انتقال‌ها
transfers-outlast-the-tab = اگر این زبانه را ببندید، انتقال‌ها ادامه می‌یابند.
a-saved-document-can-contact = سند ذخیره‌شده هنگام باز شدن در برنامه‌ای دیگر می‌تواند به اینترنت وصل شود؛ پس سندهای مشکوک را با اینترنت قطع باز کنید.
unfinished-saves = ذخیره‌های ناتمام
these-are-pieces-of-documents = این‌ها تکه‌هایی از سندها در پوشه‌های پنهان هستند. برای کامل کردن هر کدام، کلیدش را بچسبانید و دوباره ذخیره کنید.
unfinished-publishing = انتشار ناتمام
the-client-keeps-no-file = برنامه نام هیچ فایلی را نگه نمی‌دارد. برای تمام کردن کار یا دیدن دوبارهٔ کلید، همان فایل را دوباره انتخاب کنید یا پست را تکرار کنید. هزینهٔ آنچه بارگذاری شده دوباره گرفته نمی‌شود، مگر آنکه فایل از آن زمان تغییر کرده یا جابه‌جا شده باشد.
forget-it = فراموش شود
outside-a-fast-visit-two = بیرون از بازدید سریع، دو سرور که دیده‌هایشان را مقایسه کنند می‌توانند شما را به یک فایل ربط دهند.
other-lanes = باندهای دیگر
lane = باند
speed = سرعت
a-month = در ماه
a-rare-lane = باند کم‌کاربر یعنی جمعیت کمتری برای پنهان شدن.
stop-the-client = توقف برنامه
you-connect-only-through-bridges = شما فقط از راه پل‌ها وصل می‌شوید.
blocked-or-watched-use-bridges = مسدود یا زیر نظر هستید؟ از پل استفاده کنید
a-bridge-is-an-unlisted = پل راه ورودی است که در هیچ فهرستی نیست و شبیه یک وب‌سایت عادی دیده می‌شود. سه پل از داوطلبان مختلف بگیرید.
paste-all-of-your-bridges = سطرهای همهٔ پل‌هایتان را بچسبانید
use-these-bridges = استفاده از این پل‌ها
use-none = بدون پل
what-others-can-see = دیگران چه می‌بینند
whoever-watches-your-connection = کسی که اتصال شما را زیر نظر دارد
sees-that-you-run-lanternshelf = می‌بیند که از Lanternshelf استفاده می‌کنید، در کدام باند و چه زمانی.
your-proxy-may-disguise-that = پروکسی شما ممکن است این را پنهان کند.
they-cannot-tell-whether = او نمی‌تواند بفهمد که آیا چیزی می‌گیرید، یا چه چیزی.
one-volunteers-server = سرور یک داوطلب
knows-your-address = یا نشانی اینترنتی شما را می‌داند یا فایل را، هرگز هر دو را. دو سرور در دو سر مسیر شما اگر همکاری کنند می‌توانند این دو را به هم ربط دهند و بفهمند چه چیزی را دنبال می‌کنید.
whoever-searches-this-computer = کسی که این رایانه را بازرسی کند
finds-the-files = فایل‌هایی را که ذخیره کرده‌اید پیدا می‌کند. Lanternshelf هیچ کلید و تاریخچه‌ای ذخیره نمی‌کند، و کانال‌ها و گزارش‌ها را فقط اگر خودتان نگه دارید، آن هم رمزگذاری‌شده.
whoever-watches-sees-when = کسی که شما را زیر نظر دارد می‌بیند چه زمانی شروع می‌کنید. اگر درست هنگام انتشار یک خبر شروع کنید، می‌تواند دلیلش را حدس بزند.
path = مسیر
go = برو
up = بالا
choose-this-folder = انتخاب این پوشه

## site/parts.html

needs-script = این خواننده به JavaScript و WebAssembly نیاز دارد. آن‌ها را برای این صفحه روشن کنید، یا برنامهٔ Lanternshelf را نصب کنید که فرمان‌هایش به هیچ‌کدام نیاز ندارد.
needs-web-assembly =
    این خواننده به WebAssembly نیاز دارد که در این مرورگر نیست یا خاموش است.
    مرورگر را به‌روز کنید یا از مرورگر دیگری استفاده کنید. مرورگر Tor آن را فقط در سطح «استاندارد» مجاز می‌داند، و حالت Lockdown فقط برای سایت‌هایی که مستثنا کنید.
    اگر به این محافظت‌ها نیاز دارید، آن‌ها را نگه دارید و در عوض برنامهٔ Lanternshelf را روی رایانه نصب کنید.
copy-that-needs-no-trust = برای نسخه‌ای که به چنین اعتمادی نیاز ندارد، { $file } را ذخیره کنید، آن را طبق راهنمای خوانندگان با کلید امضای شبکه که از فردی مورد اعتماد گرفته‌اید بررسی کنید، و از روی دستگاه خودتان باز کنید. یا برنامهٔ Lanternshelf را نصب کنید.
the-reader-as-one-file = نسخهٔ تک‌فایلی خواننده
read-without-showing-what = بخوانید، بی‌آنکه معلوم شود چه می‌خوانید
this-page-fetches-news-documents = این صفحه خبر، سند و فیلم را از شبکه‌ای می‌گیرد که داوطلبان آن را می‌گردانند. رایگان است و حساب کاربری نمی‌خواهد.
your-phone-company-or-wi = اپراتور شما یا صاحب وای‌فای می‌بیند که از Lanternshelf استفاده می‌کنید، اما نمی‌بیند چه می‌خوانید.
to-hide-that-it-uses = برای پنهان کردن آنچه می‌خوانید، تا وقتی باز است اینترنت مصرف می‌کند، حتی وقتی چیزی نمی‌خوانید.
do-you-pay = آیا برای حجم اینترنت پول می‌دهید؟
keep-your-ways-into = نگه داشتن راه‌های ورود به شبکه با عبارت عبور
the-first-servers = نخستین سرورهایی که به آن‌ها وصل می‌شوید نشانی اینترنتی شما را می‌بینند. بدون عبارت عبور، این فایل هر بار که بازش کنید سرورهای تازه‌ای برمی‌گزیند، و هر سرور تازه ممکن است مال یک جاسوس باشد.
yes-save-data = بله: کم‌مصرف باشد
no-be-fast = نه: سریع باشد
nothing-connects-until-you-answer = تا پاسخ ندهید هیچ اتصالی برقرار نمی‌شود. اگر Lanternshelf در جایی که هستید مسدود یا خطرناک است، اول در پایین صفحه یک پل بچسبانید؛ پل یک راه ورود مخفی است.
paste-bridges-again = حتی اگر قبلاً این کار را کرده‌اید، دوباره انجامش دهید.
this-file-keeps-bridges = این فایل پل‌ها را فقط با عبارت عبور نگه می‌دارد.
your-file-opens-within = فایل شما تا یک دقیقهٔ دیگر، در زمانی تصادفی باز می‌شود. الان افرادی که هم‌زمان با شما شروع می‌کنند کمتر از آن‌اند که درخواست شما پنهان بماند.
open-it-now-anyway = با این حال همین الان باز شود
whoever-runs-this-website-could = گردانندهٔ این وب‌سایت می‌تواند آن را دستکاری کند تا از شما جاسوسی کند.
begin-with-a-fast-visit = شروع با بازدید سریع
each-tab-has-a-lane = هر زبانه باند جداگانه‌ای دارد و همین مقدار مصرف می‌کند.
without-a-passphrase-this-file = بدون عبارت عبور، این فایل مصرف بازدیدهای قبلی امروز را فراموش می‌کند.
this-browser-could-not-store = این مرورگر نتوانست پل‌های شما را ذخیره کند. سطرهایشان را نگه دارید و دفعهٔ بعد که این صفحه را باز می‌کنید دوباره بچسبانید.
keep-this-tab-open-until = تا پایان ذخیره این زبانه را باز نگه دارید، وگرنه از اول شروع می‌شود. پوشه به شکل zip می‌آید.
keep-saves-under-a-passphrase = نگه داشتن ذخیره‌ها با عبارت عبور
if-this-tab-is-closed = اگر این زبانه بسته شد، صفحه را دوباره باز کنید و قفل ذخیره‌ها را بگشایید تا ادامه یابند. پوشه به شکل zip می‌آید.
keep-your-follows = نگه داشتن کانال‌ها برای بازدید بعدی
they-stay-in-this-browser = این‌ها رمزگذاری‌شده در همین مرورگر می‌مانند. کسی که این دستگاه را بازرسی کند می‌بیند که چیزی نگه داشته‌اید و تقریباً چقدر، اما نمی‌بیند چه چیزی. هیچ چیز دیگری که باز کنید ثبت نمی‌شود. عبارت عبور فراموش‌شده بازیابی نمی‌شود.
this-browser-has-no-room = این مرورگر برای نگه داشتن تازه‌ترین کانال‌ها یا ذخیره‌های شما جا ندارد. تا پایان آن‌ها این زبانه را باز نگه دارید، یا کمی فضا آزاد کنید.
whoever-searches-this-device = کسی که این دستگاه را بازرسی کند
finds-the-files-that-you-saved = فایل‌هایی را که ذخیره کرده‌اید و تاریخچهٔ مرورگرتان را پیدا می‌کند. تاریخچه هر پیوندی را که باز کرده‌اید همراه با کلیدش نگه می‌دارد، و مرورگر ممکن است آن را با حساب شما همگام کند. برای اینکه کلید در تاریخچه نماند، از زبانهٔ خصوصی استفاده کنید یا کلید را در همین صفحه بچسبانید. بخش بعد از # در پیوند به هیچ سروری فرستاده نمی‌شود.
this-page-stores-your-guards = این صفحه سرورهای نگهبان، باند، پل‌ها و زمان آخرین بازدید شما را ذخیره می‌کند، و هیچ کلیدی را ذخیره نمی‌کند.
with-a-passphrase-this-file = با عبارت عبور، این فایل سرورهای نگهبان، پل‌ها و زمان آخرین بازدید شما را ذخیره می‌کند.
it-stores-follows-and-unfinished = کانال‌های دنبال‌شده و ذخیره‌های ناتمام را فقط به درخواست شما و با عبارت عبور نگه می‌دارد.
erase-that = پاک کردن این‌ها
can-you-trust-this-copy = آیا می‌توان به این نسخه اعتماد کرد؟
whoever-serves-this-site-sees = میزبان این سایت می‌بیند که شما آمده‌اید. او همچنین می‌تواند سایت را فقط برای شما دستکاری کند و آن‌وقت از هر چه می‌خوانید باخبر شود. هیچ صفحه‌ای نمی‌تواند خودش را وارسی کند.
no-website-can-alter = هیچ وب‌سایتی نمی‌تواند این فایل را دستکاری کند. اما کسی که آن را به شما داده می‌توانسته؛ پس امضایش را طبق راهنمای خوانندگان بررسی کنید.
page-did-not-load = خواننده بارگیری نشد. اتصال خود را بررسی کنید و صفحه را دوباره بارگیری کنید.

## language.js

untranslated = به انگلیسی: { $text }

## transfers.js

comma = { "، " }
between-facts = { " | " }
keep-this-key-somewhere-safe = این کلید را جای امنی نگه دارید.
it-is-not-stored = جایی ذخیره نشده و هیچ‌کس نمی‌تواند دوباره آن را بسازد.
until-you-copy-post = تا وقتی آن را کپی، پست یا پاک نکرده‌اید، هر کس این رایانه و فایل تغییرنکرده را داشته باشد می‌تواند دوباره آن را بسازد.
the-client-stopped-first = برنامه زودتر متوقف شد، پس کپی کردن کلید دیگر مانع نمی‌شود که دارندهٔ این رایانه و فایل تغییرنکرده دوباره آن را بسازد. برای جلوگیری، `lanternshelf open` را اجرا کنید و «فراموش شود» را بزنید.
failed-no-file-was-saved = ناموفق؛ هیچ فایلی ذخیره نشد.
failed-there-is-no-key = ناموفق؛ کلیدی وجود ندارد.
failed-the-post = ناموفق؛ ارسال پست تأیید نشده است.
cancel-this-save = این ذخیره لغو شود؟
cancel-the-save = لغو ذخیره
cancel-this-publish = این انتشار لغو شود؟
cancel-the-publish = لغو انتشار
cancel-this-post = این پست لغو شود؟
cancel-the-post = لغو پست
your-downloads = دانلودهای شما
transfer-about = { $name } در { $place }، { $date }
the-fetched-so-far = { $done } که تا الان دریافت شده، همراه با هر چه از اجرای قبلی مانده، حذف می‌شود.
it-will-have-no-key = کلیدی نخواهد داشت، پس هیچ‌کس نمی‌تواند آنچه بارگذاری شده را بخواند.
post-may-still-appear = اگر به سرورها رسیده باشد، باز هم ظاهر می‌شود.
go-on-with-it = ادامه یابد
without-a-copy = بدون یک کپی از آن، هیچ‌کس نمی‌تواند فایل را بگیرد.
forget-this-key = این کلید فراموش شود؟
forget-the-key = فراموش کردن کلید
keep-it = بماند
from-place = از { $place }
to-place = به { $place }
transfer-news = { $name }: { $news }
review-again = بازبینی دوباره
resume = ادامه
resume-now = همین الان ادامه بده
download-it-again = دانلود دوباره
go-on-in-this-tab = ادامه در همین زبانه
pause = مکث
save-elsewhere = ذخیره در جای دیگر
clear = پاک کردن
post-to-a-feed = ارسال به کانال
names-that-had = نام‌هایی که باید تغییر می‌کردند
done-of-size = { $done } از { $size }
posting-on-a-slow-lane = در حال ارسال پست. در باند کند یک دقیقه یا بیشتر طول می‌کشد.
fetching = در حال دریافت: { $amount }
publishing = در حال انتشار: { $amount }
collecting-the-servers-receipts = در حال گرفتن رسید از سرورها…
save-is-held = این ذخیره تا یک دقیقهٔ دیگر خودبه‌خود ادامه می‌یابد. شروع در زمانی تصادفی شما را بهتر پنهان می‌کند.
another-tab-is-saving = این ذخیره در زبانهٔ دیگری است. با بسته شدن آن زبانه، اینجا ادامه می‌یابد.
save-is-waiting = چیزی نمی‌رسد؛ تا اینجا { $amount }. این ذخیره به‌محض پاسخ دادن شبکه خودبه‌خود ادامه می‌یابد.
publish-is-waiting = چیزی فرستاده نمی‌شود؛ تا اینجا { $amount }. این انتشار به‌محض پاسخ دادن شبکه خودبه‌خود ادامه می‌یابد.
paused-at = مکث در { $amount }.
verified-and-handed = وارسی شد و به مرورگر سپرده شد. در دانلودهای مرورگر ببینید.
posted-as-no-followers = با شمارهٔ { $number } ارسال شد. دنبال‌کنندگان آن را در { $date } می‌بینند.
verified-and-saved = وارسی و ذخیره شد.
published-every-block = منتشر شد. هر قطعه روی سه سرور است.
save-has-stalled = در انتظار شبکه
time-left = حدود { $time } مانده
post-became-dearer = دستگاه دیگری همین حالا با نسخه‌های بیشتری پست کرد. هزینه: { $amount } بیش از آنچه گفته شد.

## pdf-find.js

searched-only-readable = فقط بخش خواندنی جست‌وجو شد: { $searched } از { $count } صفحه.
searched-only-arrived = فقط بخش دریافت‌شده جست‌وجو شد: { $searched } از { $count } صفحه.
find-in-this-pdf = یافتن در این PDF
find = یافتن
find-the-next-match = یافتن مورد بعدی
find-the-match-before = یافتن مورد قبلی
fetch-all-and-search-every = دریافت همهٔ { $size } و جست‌وجو در همهٔ صفحه‌ها
searching-from-page = در حال جست‌وجو از صفحهٔ { $page }…
the-search-broke-off = جست‌وجو نیمه‌کاره ماند. { $reason }
match-on-page = مورد { $number } از { $count }، در صفحهٔ { $page }.
no-match = چیزی پیدا نشد.
its-lines-were-joined = سطرهای آن با حدس به هم وصل شده‌اند، پس شاید سند چنین چیزی نگفته باشد.
pages-maybe-unsearched = { $count } صفحه ممکن است متنی داشته باشد که جست‌وجو نمی‌شود، مانند اسکن.
pages-without-text = { $count } صفحه متنی برای جست‌وجو ندارد.
this-pdf = این PDF

## summary.js

to-publish-folder = برای انتشار: پوشهٔ «{ $name }»، { $count } فایل، { $size }
to-publish-file = برای انتشار: «{ $name }»، { $size }
unread-unknown-format = قالب ناشناخته
unread-data-track = یک رشتهٔ داده
unread-too-large = بیش از حد بزرگ
unread-too-deep = بیش از حد تودرتو
unread-too-many = جزئیات بیش از حد
unread-broke-off = بررسی نیمه‌کاره ماند
unread-not-drawn = از نظر متن پوشانده‌شده بررسی نشد
title-and-count = { $title }: { $count }
files-say-where-they-were = در فایل‌ها آمده که کجا ساخته شده‌اند. خوانندگان می‌توانند آن مکان را روی نقشه پیدا کنند.
how-to-remove-positions = عکس و ویدیو را می‌توان همین‌جا پاک‌سازی کرد. در PDF یا فایل‌های دیگر، تصویر را بیرون بیاورید و نسخهٔ پاک‌شده را جایش بگذارید، یا موقعیت را با ابزار دیگری حذف کنید.
nothing-in-the-folder-fits = هیچ چیز در پوشه با «{ $pattern }» نمی‌خواند، پس چیزی کنار گذاشته نمی‌شود.
this-is-a-new-edition = این ویرایش تازه‌ای از «{ $base }» است. کلید قدیمی همچنان ویرایش قدیمی را باز می‌کند، و هر کس هر دو کلید را داشته باشد می‌بیند که به هم مربوط‌اند.
its-search-index-adds = نمایهٔ جست‌وجو { $size } می‌افزاید و { $count } فایل را در بر نمی‌گیرد.
readers-will-not-be-able = خوانندگان نمی‌توانند در متن آن جست‌وجو کنند.
time-about-on-the-lane = زمان: حدود { $time } در باند { $lane }.
these-details-could-identify = این جزئیات می‌توانند هویت شما یا یک منبع را فاش کنند. همین‌طور که هستند منتشر می‌شوند.
videos-that-will-stall = ویدیوهایی که پخششان گیر می‌کند
readers-can-open-the-keys = خوانندگان می‌توانند کلیدهای درون این فایل‌ها را باز کنند. مطمئن شوید هیچ‌کدام کلید ویرایشی قدیمی‌تر نیست.
files-with-keys = فایل‌های دارای کلید
files-only-partly-checked = فایل‌هایی که فقط بخشی از آن‌ها بررسی شد
files-not-checked = فایل‌های بررسی‌نشده
more-files-not-checked-too = فایل‌های بررسی‌نشدهٔ دیگر، که در فهرست نمی‌گنجند: { $unlisted }
left-out = کنار گذاشته‌شده
files-and-folders = فایل‌ها و پوشه‌ها
no-check-finds-everything = هیچ بررسی‌ای همه‌چیز را پیدا نمی‌کند، و هیچ‌کدام آنچه را سندها می‌گویند یا نشان می‌دهند نمی‌خواند.
publishing-cannot-be-undone-whoever = انتشار برگشت‌پذیر نیست. هر کس کلید را داشته باشد می‌تواند همهٔ این‌ها، حتی نام‌ها را بخواند.
this-summary = این خلاصهٔ نسخهٔ پاک‌سازی‌شده است که در { $path } ذخیره شده. فایل اصلی تغییری نکرده است. { $caution }
not-cleaned-and-left-out = پاک‌سازی نشد و کنار گذاشته شد: { $count }
text-is-covered = متن پوشانده شده، اما حذف نشده است. خوانندگان می‌توانند آن را کپی و جست‌وجو کنند.
media-is-hidden = تصویر یا صدایی پنهان شده، اما حذف نشده است. خوانندگان می‌توانند آن را بازگردانند.
in-file = در { $name }
details-in-files = { $kind }: { $values } مورد در { $count } فایل
hashes-for-a-court = چکیدهٔ SHA-256 هر فایل اصلی، برای دادگاه
detail-covered-text = متن پوشانده‌شده
detail-hidden-media = تصویر یا صدای پنهان
detail-gps-position = موقعیت GPS
detail-place = مکان
detail-network-address = نشانی شبکه
detail-author = نویسنده
detail-last-handled-by = آخرین ویرایشگر
detail-comment-or-change-by = یادداشت یا تغییر از
detail-owner = مالک
detail-sender-or-recipient = فرستنده یا گیرنده
detail-person-named = شخص نام‌برده
detail-mail-address = نشانی ایمیل
detail-account = حساب کاربری
detail-folder-path = مسیر پوشه
detail-organisation = سازمان
detail-copyright = حق نشر
detail-unshown-text = واژه‌هایی که در هیچ صفحه‌ای دیده نمی‌شوند
detail-serial-number = شمارهٔ سریال
detail-computer-or-printer = رایانه یا چاپگر
detail-make-or-model = سازنده یا مدل
detail-software = نرم‌افزار
detail-time-zone = منطقهٔ زمانی
detail-time = زمان
detail-document-id = شناسهٔ سند
detail-other-text = متن دیگر
unread-damaged = خراب
unread-encrypted = رمزگذاری‌شده
how-to-remove-covered-text = اگر باید محرمانه بماند، آن را با ابزاری که متن را واقعاً حذف می‌کند پاک کنید، یا به‌جایش تصویر صفحه‌ها را منتشر کنید. سپس فایل تازه را بررسی کنید.
how-to-remove-hidden-media = نسخهٔ پاک‌شده آن را ندارد. اگر فقط با کدگذاری دوباره حذف شود، پاک‌سازی روش آن را می‌گوید.
clean-copy-can-identify = خود تصویر هنوز می‌تواند از روی نویز حسگر و شیوهٔ کدگذاری، دوربین را لو بدهد. آنچه نشان می‌دهد و صدایش می‌تواند یک مکان یا شخص را لو بدهد.
video-will-stall = پخش ویدیو گیر خواهد کرد، چون بازدید هر خواننده { $megabits } مگابیت بر ثانیه ظرفیت دارد. نسخهٔ کوچک‌تری بسازید و آن را پاک‌سازی کنید: { $command }

## site/vault.js

kept-is-deleted = آنچه نگه داشته شده بود حذف شده است.
that-is-not-the-passphrase = کانال‌ها و ذخیره‌های شما با این عبارت عبور نگه داشته نشده‌اند.
your-follows-and-saves-were = کانال‌ها و ذخیره‌های شما را نسخهٔ تازه‌تری از این صفحه نگه داشته است. صفحه را دوباره بارگیری کنید.

## allowance.js

this-allowance-would-stand-out = این سهمیه جلب توجه می‌کند
spend-it-anyway = با این حال خرج شود
wait = صبر می‌کنم
asking-the-stewards = در حال پرسیدن از متولیان…
the-allowance-shown = سهمیهٔ نمایش‌داده‌شده آخرین مقداری است که برنامه از آن خبر دارد.
your-allowance = سهمیهٔ شما: { $text }.

## arriving.js

how-much-has-arrived = مقدار دریافت‌شده
loading-size = در حال دریافت { $size }…

## article-files.js

picture-past-limit = تصویر نمایش داده نشد: تصویرهای مقاله بیش از حد زیاد یا بزرگ‌اند
the-picture-is-not-here = تصویر هنوز نرسیده است
the-article-has-too-many = تصویرهای مقاله بیش از حد زیاد یا بزرگ‌اند.
picture-failed = تصویر نمایش داده نشد. { $reason }
picture-damaged = تصویر نمایش داده نشد: خراب است
style-sheets = { $count } شیوه‌نامه
pictures = { $count } تصویر
fetch-both = دریافت { $sheets } و { $pictures }
fetch-files = دریافت { $files }
in-brackets = ({ $text })
outside-picture-not-fetched = تصویر بیرونی، دریافت نشد: { $address }
picture-not-included = تصویر همراه مقاله نیست: { $name }
picture-of-other-kind = تصویر نمایش داده نشد: { $name } از نوع PNG، JPEG، GIF یا WebP تا ۲۰ مگابایت نیست
unnamed-picture-of-other-kind = تصویر نمایش داده نشد: از نوع PNG، JPEG، GIF یا WebP تا ۲۰ مگابایت نیست

## article-links.js

lanternshelf-does-not-open = برنامهٔ Lanternshelf آن را باز نمی‌کند. رفتن به آن سایت می‌تواند به آن سایت و به کسی که اتصال شما را زیر نظر دارد نشان دهد که شما کیستید و این مقاله را خوانده‌اید. اگر لازمش دارید، از مرورگر Tor استفاده کنید، آن هم نه بلافاصله.
you-are-asked-because = از شما می‌پرسیم چون سبک‌های این مقاله می‌توانند دکمه‌هایش را پنهان کنند یا جور دیگری نشان دهند.
back-to-the-article = بازگشت به مقاله
is-not-included = ({ $name } همراه مقاله نیست)
the-article-has-no-such = چنین جایی در مقاله نیست.
outside-link = (پیوند بیرونی: { $address })
this-link-leads-outside-lanternshelf = این پیوند به بیرون از Lanternshelf می‌رود
copy-the-address = کپی نشانی
copied-the-address = نشانی کپی شد.
the-browser-did-not-let = مرورگر اجازهٔ کپی به صفحه نداد.
open = باز کردن
key-ending = کلید { $ending }
open-the-key = کلید { $ending } باز شود؟
looking = در حال یافتن…
feed-fingerprint = کانال { $fingerprint }
following = دنبال می‌کنید
follow-the-feed = کانال { $fingerprint } دنبال شود؟

## article.js

the-article-in-the-frame = مقالهٔ درون قاب از ناشر است. چیزی اجرا نمی‌کند و با هیچ‌جا تماس نمی‌گیرد.
this-is-what-readers = خوانندگان این را می‌بینند. آن‌ها کل متن منبع را هم، با هر یادداشت و متن پنهانی که دارد، دریافت می‌کنند.
it-has-styles = این مقاله سبک‌های خودش را دارد که می‌توانند متن را پنهان کنند و ادای دکمه‌ها را درآورند. قلم‌ها و تصویرهای نام‌برده در آن‌ها نمایش داده نمی‌شوند.
they-hide-some = این سبک‌ها بخشی از متن مقاله را پنهان می‌کنند. آن بخش در فایل ذخیره‌شده هست.
scripts-controls-embedded-content = اسکریپت‌ها، کنترل‌ها، محتوای جاسازی‌شده و یادداشت‌های مخصوص برنامه‌ها در این نما نیستند. در فایل ذخیره‌شده هستند.
formula-left-out = (یک فرمول اینجا نمایش داده نشده است. در فایل ذخیره‌شده هست.)
control-left-out = (یک فیلد یا دکمه اینجا نمایش داده نشده است. در فایل ذخیره‌شده هست.)
drawing-left-out = (یک طرح یا قاب اینجا نمایش داده نشده است. در فایل ذخیره‌شده هست.)
the-article = مقاله
this-article = این مقاله با UTF-8 یا کدگذاری‌ای که اعلام کرده نوشته نشده، پس برخی نویسه‌ها نادرست‌اند.
some-of-this-articles-style = برخی شیوه‌نامه‌های این مقاله اینجا نیستند. بدون آن‌ها ممکن است عددها به هم بچسبند یا علامتشان بیفتد.
missing-from-preview = { $count } پیوند یا تصویر به فایل‌هایی اشاره می‌کند که به خوانندگان نمی‌رسد. پوشه‌ای منتشر کنید که همهٔ آن‌ها را داشته باشد و نام مقاله در آن index.md یا index.html باشد.

## bridges.js

whoever-watches-your-connection-will-see = کسی که اتصال شما را زیر نظر دارد خواهد دید که به سرورهای عمومی Lanternshelf وصل می‌شوید.
bridges-set = { $count } پل تنظیم شد.
no-bridge-is-set = هیچ پلی تنظیم نشده است.
connect-without-bridges = بدون پل وصل می‌شوید؟
connect-directly = اتصال مستقیم
keep-the-bridges = پل‌ها بمانند

## documents.js

some-of-this-file = ممکن است بخشی از این فایل اینجا نباشد: فایل خراب یا بیش از حد طولانی است، یا کدگذاری‌اش را اعلام نکرده، یا بخش‌هایی دارد که خوانده نمی‌شوند، مانند اسکن‌ها و فایل‌های درونی. فایل ذخیره‌شده همه را دارد.
this-is-only-the-start = این فقط ابتدای آن است.
this-is-the-documents-text = این متن سند است، بدون صفحه‌آرایی و تصویرها.
fetch-all = دریافت همهٔ { $size }
attachments = { $count } پیوست
messages = { $count } پیام
save = ذخیره
show-more-of-the-other = نمایش بیشتر از { $count } مورد دیگر

## feeds.js

a-new-feed = کانال تازه
count-is-new = تازه
changed-an-entry = پستی را تغییر داده
closed = بسته‌شده
all-stories = همهٔ گزارش‌ها
new-view = تازه‌ها
feed-forked = { $feed } پستی را تغییر داده یا برداشته است. ممکن است فایل محرمانه‌اش دزدیده شده باشد.
feed-unconfirmed = { $feed } ممکن است گزارش‌های تازه‌تری داشته باشد که سرورهای میان شما و آن، آن‌ها را نمی‌رسانند.
feed-incomplete = { $feed } پست‌هایی دارد که الان خوانده نمی‌شوند. ممکن است اصلاحیهٔ پست‌های نمایش‌داده‌شده باشند.
the-networks-front-page = صفحهٔ اول شبکه
fingerprint = اثر انگشت { $fingerprint }
compare-the-fingerprint = کانال دیگری که دنبال می‌کنید نامی شبیه این دارد. هر کسی می‌تواند هر نامی بگذارد؛ پس اثر انگشت را با اثر انگشتی که خود منبع اعلام کرده مقایسه کنید.
this-feed = این کانال
its-owner-has-closed = صاحب این کانال آن را بسته است، پس دیگر چیزی نمی‌آید.
not-checked-while-offline = بدون اتصال بررسی نمی‌شود
looking-for-its-newest-stories = در حال یافتن تازه‌ترین گزارش‌های آن…
nothing-has-come-yet = هنوز چیزی نرسیده است
not-found = پیدا نشد: هنوز پستی ندارد، یا در شبکهٔ دیگری است
it-has-no-entries = هیچ پستی ندارد

## field.js

go-faster-for-one-hour = سرعت بیشتر برای یک ساعت
go-faster-for-four-hours = سرعت بیشتر برای چهار ساعت
ask-faster-for-one-hour = سرعت برای یک ساعت بیشتر شود؟
ask-faster-for-four-hours = سرعت برای چهار ساعت بیشتر شود؟
faster-lane-is-seen = کسی که اتصال شما را زیر نظر دارد خواهد دید که باند سریع‌تر را برگزیده‌اید، مانند کسانی که چیز بزرگی می‌گیرند یا منتشر می‌کنند. او نمی‌بیند برای چه کاری است، یا کارتان کی تمام می‌شود.
it-does-not-stop-when = با رسیدن فایل شما متوقف نمی‌شود، چون این کار اندازهٔ فایل را لو می‌دهد. توقف برنامه آن را زودتر تمام می‌کند و همان را لو می‌دهد.
this-would-then-take-about = در این صورت حدود { $time } طول می‌کشد. باند سریع‌تر حدود { $wait } دیگر شروع می‌شود و به ۵ مگابیت بر ثانیه نیاز دارد.
it-uses-of-data-whether = { $size } اینترنت مصرف می‌کند، چه چیزی بگیرید چه نه.
go-faster = سریع‌تر شود
not-now = الان نه
at-your-speed-this-takes = با سرعت شما حدود { $time } طول می‌کشد.
the-faster-lane-begins = باند سریع‌تر حدود { $time } دیگر شروع می‌شود.
the-faster-lane-lasts = باند سریع‌تر حدود { $time } دیگر ادامه دارد.
then-play-or-save-it = تا آن را پخش یا ذخیره نکنید چیزی دریافت نمی‌شود.
the-save-begins-at-once = ذخیره بی‌درنگ شروع می‌شود.
this-ends-the-faster-lane = این کار باند سریع‌تر را پایان می‌دهد. اگر شروع شده باشد، کسی که اتصالتان را زیر نظر دارد پایان زودهنگامش را می‌بیند و می‌تواند اندازهٔ فایلتان را حدس بزند.
the-faster-lane-uses = باند سریع‌تر از الان تا پایانش { $size } مصرف می‌کند.

## following.js

following-its-stories-will-arrive = دنبال می‌کنید. گزارش‌هایش خودبه‌خود می‌رسند.
following-feeds-their-stories = { $count } کانال را دنبال می‌کنید. گزارش‌هایشان خودبه‌خود می‌رسند.

## format.js

just-now = همین الان

## http.js

client-has-stopped = برنامه متوقف شده است. برای اجرای دوباره `lanternshelf open` را اجرا کنید.
that-text-is-too-long = این متن بیش از حد طولانی است. فقط بخشی را که کلید در آن است بچسبانید.
the-client-did-not-understand = برنامه درخواست را نفهمید. دوباره `lanternshelf open` را اجرا کنید.
the-fetch-failed-part = دریافت در میانهٔ راه ناموفق ماند.
the-articles-frame-did = قاب مقاله بارگیری نشد. دوباره تلاش کنید.

## item.js

looking-for-the-linked-file = در حال یافتن فایل پیوندشده…
at-most = حداکثر { $amount }
save-the-whole-folder = ذخیرهٔ کل پوشه
time-to-save-it = زمان لازم برای ذخیره
expected-wait = زمان انتظار
posted-by = ارسال‌شده از { $feed } { $fingerprint } با شمارهٔ { $number } در { $date }: { $title }
no-feed-that-you-follow = این کلید در هیچ‌یک از کانال‌هایی که دنبال می‌کنید نیست، پس اینجا معلوم نیست چه کسی آن را منتشر کرده است.
cannot-tell-while-locked = کانال‌های شما قفل‌اند، پس این صفحه نمی‌داند که آیا یکی از آن‌ها این کلید را آورده یا اصلاحش کرده است. برای دیدن، قفلشان را باز کنید.
none-it-has-arrived = هیچ: رسیده است
about-time = حدود { $time }
untitled = بی‌عنوان
saving-see-transfers-below = در حال ذخیرهٔ { $name }. «انتقال‌ها» را در پایین ببینید.
downloads-are-running = { $count } دانلود در مرورگر در جریان است و بیشتر از این، صفحه را از کار می‌اندازد. «ذخیره» را بزنید یا صبر کنید یکی تمام شود.
error-too-many-streams = فایل‌های زیادی در راه مرورگر هستند. «ذخیره» را بزنید یا یک زبانه را ببندید.

## keeping.js

keep-follows-and-stories-they = نگه داشتن کانال‌ها و گزارش‌ها: با توقف برنامه فراموش می‌شوند
unlock-your-kept-follows = باز کردن قفل کانال‌ها و گزارش‌های نگه‌داشته
follows-are-kept = کانال‌ها نگه داشته می‌شوند، و نیز گزارش‌هایی که نشان «نگه‌داشته» دارند
keep-them = نگه داشته شوند
unlock = باز کردن قفل
change-the-size = تغییر اندازه
the-two-passphrases-differ-type = دو عبارت عبور یکسان نیستند. دوباره بنویسید.
the-feeds-on-this-page = کانال‌های این صفحه تا توقف برنامه می‌مانند. هر کدام که هنوز قفل باشد برای همیشه از دست می‌رود.
delete-the-kept-follows = کانال‌ها و گزارش‌های نگه‌داشته حذف شوند؟
delete-them = حذف شوند
the-disk-has-room = دیسک فقط برای { $size } از آن جا دارد.
stories-have = فضای گزارش‌ها { $size } است.
changing-that-takes-the-passphrase = تغییر آن عبارت عبور می‌خواهد.

## key.js

copy-the-key = کپی کلید
the-key-as-a-qr = کلید به شکل کد QR
the-address-as-a-qr = نشانی به شکل کد QR
copied = کپی شد
press-ctrl-c-to-copy = برای کپی Ctrl+C را بزنید
of-name = برای { $name }

## links.js

the-link-holds-the-key = کلید درون پیوند است، پس این پیوند کل اثر را باز می‌کند.
the-link-to-this-file = پیوند این فایل
copy-it = کپی
copied-notice = کپی شد.

## listing.js

search-for-words = چند واژه، یا عبارتی درون گیومه را جست‌وجو کنید
find-a-file = فایل را با نامش پیدا کنید. متن آن نمایه نشده است
searching = در حال جست‌وجو…
fetching-the-list-of-files = در حال دریافت فهرست فایل‌ها…
only-and-its-folders-were = فقط «{ $folder }» و پوشه‌های آن جست‌وجو شد، نه کل اثر.
names-inside-zips-and-mail = نام‌های درون zipها و ایمیل‌ها جست‌وجو نشد.
this-folder-is-empty = این پوشه خالی است
items = { $count } مورد
items-showing = { $total } مورد، نمایش { $count } مورد
files-with-name = { $count } فایل این را در نام خود دارد
the-first-files = { $count } فایل نخست که این را در نام خود دارند
files-in-first-names = { $count } فایل در { $next } نام نخست از { $entries } نام
stop = توقف
find-more = یافتن بیشتر
show-more = نمایش بیشتر
folder = پوشه

## locked.js

not-connected = وصل نیست

## lookup.js

key-ending-in = کلید { $number }، با پایان { $ending }
key-number = کلید { $number }
more-keys-damaged = { $count } کلید دیگر خراب یا ناقص است.
keys-damaged = { $count } کلید خراب یا ناقص است.
the-message-holds-keys-choose = در پیام { $count } کلید هست. یکی را انتخاب کنید.

## pdf-text.js

comments-form-entries-and-attachments = یادداشت‌ها، مقادیر فرم و پیوست‌ها

## pdf.js

pdf-keys = کلیدها: ← و → یا P و N برای ورق زدن، Home و End برای پرش، + و − برای بزرگ‌نمایی، 0 برای جا شدن، / برای یافتن.
this-pages-number = شمارهٔ این صفحه وارسی نشده است. در برخی PDFهای ویرایش‌شده شماره نادرست است و صفحه‌ای جا می‌افتد.
the-page = صفحه
fetching-page = در حال دریافت صفحهٔ { $page }…
fetching-the-page = در حال دریافت صفحه…
so-far = تا اینجا { $done } از { $total }
page-its-text-follows = صفحهٔ { $page }. متن آن در ادامه می‌آید.
of-pages = از { $count }
page-of = { $page } از { $count }
this-page-has-no-text = این صفحه متنی برای خواندن ندارد.
page-incomplete = صفحهٔ { $page }: بخشی از این صفحه آن‌طور که نویسنده می‌خواسته رسم نشد، پس ممکن است چیزی جا افتاده باشد.
its-comments-and-form-entries = یادداشت‌ها و مقادیر فرم آن زیر صفحه آمده است.
page-number-of = صفحهٔ { $page } از { $count }
next = بعدی
next-page = صفحهٔ بعد
previous = قبلی
previous-page = صفحهٔ قبل
page = صفحه
check-by-fetching-more = وارسی با دریافت بیشتر
the-text-of-this-page = متن این صفحه

## picker.js

save-files-in = ذخیرهٔ فایل‌ها در
that-is-a-file-choose = این یک فایل است. یک پوشه انتخاب کنید.
and-more-type-a-path = و { $more } مورد دیگر. برای رسیدن به آن‌ها مسیر را بنویسید.

## player.js

only-sound-is-played = فقط صدا پخش می‌شود. اگر فایل تصویر دارد، این مرورگر نمی‌تواند آن را پخش کند: فایل را ذخیره کنید و در یک پخش‌کننده باز کنید.
no-sound-is-played = صدایی پخش نمی‌شود. اگر فایل صدا دارد، این مرورگر نمی‌تواند آن را پخش کند: فایل را ذخیره کنید و در یک پخش‌کننده باز کنید.
its-length-is-a-guess = این فایل مدت خود را نمی‌گوید، پس مدت آن تخمینی است. پرش به جلو منتظر رسیدن همهٔ بخش میانی می‌ماند.
its-sound-is-not-played-here = صدای آن را نمی‌توان هم‌زمان با دریافت پخش کرد. فایل را ذخیره کنید و در یک پخش‌کننده باز کنید.
the-start-is-not-played = این فیلم برش خورده است و آغاز آن ({ $time }) اینجا پخش نمی‌شود. فایل را ذخیره کنید و در یک پخش‌کننده باز کنید.
this-browser-would-show-cuts = این فایل تدوین شده است و این مرورگر بخش‌های بریده‌شده را هم پخش می‌کند. فایل را ذخیره کنید و در یک پخش‌کننده باز کنید.
this-cannot-be-played-any = پخش بیش از این ممکن نیست: فایل در این نقطه خراب است، یا این مرورگر نمی‌تواند آن را پخش کند. آن را ذخیره کنید و در یک پخش‌کننده باز کنید.
this-cannot-be-shown-here = اینجا نمایش داده نمی‌شود: دریافت ناموفق بود، یا مرورگر این قالب را نمی‌شناسد. «ذخیره» را امتحان کنید.
nothing-is-arriving-this-goes = چیزی نمی‌رسد. به‌محض پاسخ دادن شبکه خودبه‌خود ادامه می‌یابد.
not-the-kind-it-says = اینجا نمایش داده نمی‌شود: نوع فایل با نامش نمی‌خواند.

## post-form.js

this-corrects-no-change = این پست شمارهٔ { $number }، «{ $title }» را اصلاح می‌کند. عنوان، کلید یا هر دو را تغییر دهید.

## post.js

few-clients-use-the-lane = کاربران کمی از باند { $lane } استفاده می‌کنند و کانال پست‌هایش را به هم ربط می‌دهد؛ پس کسی که آنلاین بودن افراد را زیر نظر دارد می‌تواند از این پست‌ها به شما برسد. کلید را نگه دارید، برنامه را متوقف کنید و بعداً با «{ $command }» پست کنید.
choose-the-feeds-secret-file = فایل محرمانهٔ کانال را انتخاب کنید
give-the-feed-a-name = اول برای کانال نامی بگذارید.
keep-the-feeds-secret-in = نگهداری فایل محرمانهٔ کانال در
post-to-name = ارسال پست به { $name }
fingerprint-its-secret = اثر انگشت { $fingerprint }. راز کانال در { $file } است. هر کس آن فایل را داشته باشد می‌تواند پست بگذارد، و شما بدون آن نمی‌توانید.
give-this-to-readers = این را به خوانندگان بدهید. با آن می‌توانند دنبال کنند، اما نمی‌توانند پست بگذارند.
reading-the-feed = در حال خواندن کانال…
no-entry-was-found = هیچ پستی پیدا نشد.
some-entries = { $count } پست از { $last }. برای بقیه، شماره را بنویسید.
all-entries = { $count } پست.
entry-number = شمارهٔ { $number }
entry-corrects = اصلاحیهٔ شمارهٔ { $number }
entry-corrected-by = اصلاح‌شده با شمارهٔ { $number }
correct = اصلاح
entry-number-and-title = شمارهٔ { $number }، { $title }
nothing-was-posted-since = چیزی ارسال نشد، چون فرم در این فاصله تغییر کرد. دوباره «ارسال پست» را بزنید.
this-client-published-the-story = همین برنامه گزارش را منتشر کرده و از آن زمان روشن مانده است. چند ساعت صبر، پست را از بارگذاری جدا نگه می‌دارد.
it-is-safer-to-post = امن‌تر است که بعداً پست کنید
go-on-anyway = با این حال ادامه بده
post-later = بعداً پست می‌کنم
entries-may-be-missing = ممکن است پست‌های تا شمارهٔ { $gap } جا افتاده باشند، پس این پست شاید تکراری باشد یا اصلاحیه‌ای را خنثی کند. فقط اگر مطمئنید تازه است ادامه دهید.
part-of-the-feed-cannot = بخشی از کانال خوانده نمی‌شود
reading-the-feed-and-the-story = در حال خواندن کانال و گزارش…
nothing-posted-at-that-cost = چیزی ارسال نشد. { $reason }
post-this = این پست ارسال شود؟
post-for-good = ارسال برای همیشه
not-yet = هنوز نه
post-title-is = عنوان: «{ $title }»
post-feed-is = کانال: «{ $name }»، اثر انگشت { $fingerprint }
post-story-is = گزارش: «{ $story }»، { $size }، در { $count } نسخه
it-corrects-nothing = چیزی را اصلاح نمی‌کند.
corrects-unread-title = اصلاحیهٔ شمارهٔ { $number }، که عنوانش خوانده نشد
corrects-title = اصلاحیهٔ شمارهٔ { $number }: «{ $title }»
it-changes-the-file = فایل را عوض می‌کند.
followers-will-get-in-place = دنبال‌کنندگان به‌جای فایل شمارهٔ { $number }، «{ $story }» را می‌گیرند.
it-keeps-the-file = فایل شمارهٔ { $replaces } همان می‌ماند.
a-post-cannot-be-taken = پست را نمی‌توان پس گرفت، فقط می‌توان اصلاح کرد.

## publish.js

choose-a-file-or-folder-to-publish = فایل یا پوشه‌ای برای انتشار انتخاب کنید
making-a-clean-copy = در حال ساختن نسخهٔ پاک‌سازی‌شده…
checking-for-location-author = در حال بررسی اطلاعات مکان، نویسنده و دستگاه…
step-done-of = { $doing }: { $done } از { $total }
step-done = { $doing }: { $done }
loading = در حال بارگیری…
this-works-once-the-article = این پس از انتشار مقاله کار می‌کند.
readers-will-get = خوانندگان { $name } را دریافت می‌کنند.
hide-the-preview = بستن پیش‌نمایش
preview-the-article = پیش‌نمایش مقاله
checking-that-nothing-has-changed = در حال بررسی اینکه چیزی تغییر نکرده باشد…
nothing-was-sent-because-changed = چیزی فرستاده نشد، چون { $changed } پس از ساخته شدن خلاصه تغییر کرد. این خلاصهٔ تازه است.
another-tab-has-made = زبانهٔ دیگری خلاصه‌ای ساخته که جای این یکی را می‌گیرد. چیزی منتشر نشد.
its-cost = هزینهٔ آن

## reader.js

connecting = در حال اتصال
connected = وصل است
offline = قطع است
network-busy = شبکه شلوغ است
per-second = { $size } بر ثانیه
todays-fast-visits-are-used = بازدیدهای سریع امروز تمام شده است، پس فایل‌ها تا فردا کند می‌آیند.
fast-visit-then = بازدید سریع: { $rate } بر ثانیه حداکثر تا { $left } دیگر، سپس { $next } بر ثانیه
fast-visit = بازدید سریع: { $rate } بر ثانیه حداکثر تا { $left } دیگر

## results.js

it-has-all-the-words = (همهٔ واژه‌ها را دارد، اما برای یافتن عبارت خوانده نشد.)
it-matches-only-where = (فقط در جایی مطابقت دارد که سطرهایش با حدس به هم وصل شده‌اند.)
files-names-were-not-searched = نام فایل‌ها جست‌وجو نشد: «یافتن نام‌ها» این کار را می‌کند.
an-older-version-made = این نمایه را نسخه‌ای قدیمی‌تر ساخته و ممکن است در هر فایلی واژه‌هایی را جا انداخته باشد.
this-search-does-not-cover = این جست‌وجو { $count } فایل را که کامل نمایه نشده‌اند، مانند اسکن‌ها و تصویرها، در بر نمی‌گیرد.
every-file = همهٔ فایل‌ها در نمایه هستند.
files-found = { $count } فایل
files-showing = { $total } فایل، نمایش { $count } فایل
at-most-files-showing = حداکثر { $total } فایل، نمایش { $count } فایل
found-and-unchecked = { $found }، و { $count } فایل که وجود عبارت در آن‌ها وارسی نشد
not-a-match-the-index = مطابقت ندارد: نمایه این فایل را نام برده، اما واژه‌ها در آن نیست.

## stop.js

ask-stop-the-client = برنامه متوقف شود؟
keep-it-running = روشن بماند
this-ends-unfinished-transfers-none = با این کار { $count } انتقال ناتمام قطع می‌شود. هیچ‌کدام خودبه‌خود از سر گرفته نمی‌شود، چون برنامه کلید و نام فایل نگه نمی‌دارد.
to-finish-a-save-later = برای تمام کردن ذخیره در آینده، کلیدش را بچسبانید و دوباره ذخیره کنید. آنچه رسیده می‌ماند.
to-finish-a-publish-later = برای تمام کردن انتشار در آینده، همان فایل را بدون تغییر دوباره انتخاب کنید. هزینهٔ آنچه بارگذاری شده دوباره گرفته نمی‌شود.
this-breaks-downloads = با این کار { $count } دانلود در مرورگر قطع می‌شود و قابل ادامه نیست.
the-keys-of-what = کلید آنچه منتشر کرده‌اید فقط تا وقتی این صفحه را نبسته‌اید در آن می‌ماند.
a-post-that-is-under = پستی که در حال ارسال است ممکن است ظاهر شود یا نشود.
the-feeds-that-you-follow = کانال‌هایی که دنبال می‌کنید فراموش می‌شوند.
commands-that-are-using = فرمان‌هایی که از برنامه استفاده می‌کنند هم پایان می‌یابند.
stop-and-lose-them = توقف و از دست دادن آن‌ها
the-latest-follows-and-stories = آخرین کانال‌ها و گزارش‌ها ذخیره نشدند. با این حال متوقف شود؟
client-stopped-by-you = برنامه متوقف شده و دیگر اینترنت مصرف نمی‌کند. برای اجرای دوباره `lanternshelf open` را اجرا کنید.
the-client-is-still-running = برنامه هنوز روشن است، چون یک انتشار همین الان تمام شد. کلیدش را کپی کنید و دوباره متوقف کنید.

## stories.js

stories-that-were-posted-after = گزارش‌هایی که پس از دنبال کردن کانالشان ارسال شده‌اند و شما ندیده‌اید.
this-page-has-no-record = این صفحه سابقه‌ای از بازدیدهای قبلی ندارد. اینجا فقط چیزهایی می‌آید که از وقتی این بار کانال را دنبال کردید ارسال شده‌اند.
the-feeds-that-you-keep = کانال‌هایی که نگه داشته‌اید قفل‌اند، پس گزارش‌هایشان اینجا نیست.
older-stories = گزارش‌های قدیمی‌تر ({ $count })
new-stories = گزارش‌های تازه
stories-found = { $count } گزارش پیدا شد
no-title-has-all = هیچ عنوانی همهٔ این واژه‌ها را ندارد.
looking-for-the-newest-stories = در حال یافتن تازه‌ترین گزارش‌ها…
no-stories-yet-choose = هنوز گزارشی نیست. برای دیدن دلیل، یک کانال را انتخاب کنید.
new-stories-cannot-be-looked = تا برنامه وصل نشود نمی‌توان دنبال گزارش تازه گشت.
none-has-come-but-some = چیزی نرسیده، اما ممکن است برخی جا افتاده باشند.
nothing-new = چیز تازه‌ای نیست.
none-is-known = گزارشی که تازه بودنش معلوم باشد نیست. برای آنچه ندیده‌اید «همهٔ گزارش‌ها» را ببینید.
its-stories-leave-this-page = گزارش‌هایش از این صفحه می‌روند. برای دنبال کردن دوباره به نشانی آن نیاز دارید.
unfollow-this-feed = این کانال دیگر دنبال نشود؟
keep-following = همچنان دنبال شود
this-feeds-address = نشانی این کانال
whoever-has-the-address = هر کس نشانی را داشته باشد می‌تواند این کانال را دنبال کند.

## story-row.js

opening-title = باز کردن { $title }
how-much-has-arrived-of = مقدار دریافت‌شده از { $title }
this-story-is-not-kept = این گزارش نگه داشته نشده و برنامه بدون اتصال اجرا شده است.
looking-for-copy-of = در حال یافتن نسخهٔ { $number } از { $count }…
looking-for-it = در حال یافتن آن…
waiting-for-the-network = در انتظار شبکه…
story-is-new = تازه
story-is-read = خوانده‌شده
kept = نگه‌داشته
check-the-fingerprint = کانال دیگری که دنبال می‌کنید نامی شبیه این دارد. اثر انگشت را بررسی کنید.
open-title = باز کردن { $title }
corrects-number = اصلاحیهٔ شمارهٔ { $number }
title-corrected = عنوان اصلاح شده
title-corrected-more-than-once = عنوان بیش از یک بار اصلاح شده
corrected = اصلاح‌شده
corrected-more-than-once = بیش از یک بار اصلاح شده
ready = آماده
not-here-it-needs = اینجا نیست: به شبکه نیاز دارد
could-not-be-fetched = تا الان دریافت نشده
fetched-when-you-open-it = با باز کردن دریافت می‌شود
arriving = در حال رسیدن: { $share }
on-its-way = در راه است

## story.js

corrected-by-no = اصلاح‌شده با شمارهٔ { $number }:
open-the-correction = باز کردن اصلاحیه
was-same-file = شمارهٔ { $number } همین فایل بود، با عنوان «{ $title }».
it-replaces-no = جایگزین شمارهٔ { $number }، «{ $title }» است.
open-that-version = باز کردن آن نسخه
the-feeds-owner-does = صاحب کانال این پست را تأیید نمی‌کند. ممکن است یک سارق آن را فرستاده باشد.
the-feed-has-shown-two = کانال با این شماره دو پست متفاوت نشان داده است. ممکن است فایل محرمانه‌اش دزدیده شده باشد.

## tables.js

it-has-no-sheets = هیچ برگه‌ای ندارد.
sheet-number = برگهٔ { $number }
sheet-is-hidden = (پنهان)
sheets = برگه‌ها
this-sheet-is-empty = این برگه خالی است.
the-table = جدول
rows-from-to = سطرهای { $first } تا { $last } از { $count }
rows = { $count } سطر
previous-rows = سطرهای قبلی
next-rows = سطرهای بعدی

## unfinished.js

keys-not-copied = کلید { $count } انتشار پایان‌یافته در زمان روشن بودن برنامه کپی نشده است.
a-publish-or-post-was = یک انتشار یا پست ناتمام مانده است.
the-latest-progress-was-at = آخرین پیشرفت در { $date } بوده است.
forget-all-unfinished-publishing = همهٔ انتشارهای ناتمام فراموش شوند؟
forget-keys-and-unfinished = { $count } کلید و همهٔ انتشارهای ناتمام فراموش شوند؟
forget-keys = { $count } کلید فراموش شود؟
this-destroys-the-way = با این کار راه رسیدن به { $count } کلید از بین می‌رود. بدون کپی یک کلید، هیچ‌کس نمی‌تواند فایلش را بگیرد. برای دیدن دوبارهٔ کلید، همان فایل را بدون تغییر منتشر کنید که هزینه‌ای ندارد.
its-key-goes-too = اگر انتشاری که ناتمام به حساب آمده تازه تمام شده بود، یا از نسخهٔ قدیمی‌تر Lanternshelf است، کلید آن هم از بین می‌رود.
whatever-allowance-was-used = سهمیهٔ مصرف‌شده از دست می‌رود و انتشار دوبارهٔ همان چیز هزینهٔ کامل دارد.
unfinished-about = { $size } از { $date } در { $folder }
remove-this-unfinished-save = این ذخیرهٔ ناتمام حذف شود؟
remove-it = حذف شود
remove = حذف

## view.js

play = پخش
view = دیدن
read = خواندن

## viewer.js

this-file-does-not-end = پایان این فایل مانند پایان یک تصویر نیست، پس ممکن است تصویر ناقص باشد.
to-name = به { $name }
fetch-failed-try-again = دریافت در میانهٔ راه ناموفق ماند. دوباره تلاش کنید.
hide = پنهان کردن
show-the-source = نمایش متن منبع
the-picture = تصویر

## zoom.js

zoom-out = کوچک‌نمایی
zoom-in = بزرگ‌نمایی
zoom = میزان بزرگ‌نمایی
full-size = اندازهٔ کامل
fit = هم‌اندازهٔ صفحه

## film/outlook.js

film-will-stop = سرعت پخش از سرعت دریافت بیشتر است، پس گاه‌به‌گاه می‌ایستد. برای پخش بی‌وقفه آن را ذخیره کنید که حدود { $time } طول می‌کشد.
film-needs-pause = سرعت پخش از سرعت دریافت بیشتر است. حدود { $time } مکث کنید تا بعد بی‌وقفه تا آخر پخش شود.

## site/holding.js

file-was-set-aside = فایلی که قبلاً خواسته بودید باز نشد، چون سراغ فایل دیگری رفتید.
open-it = باز شود
file-waits-at-the-top = فایلی که قبلاً خواسته بودید در بالای صفحه منتظر است.

## site/keeper.js

cannot-store-now = این مرورگر الان نمی‌تواند چیزی ذخیره کند. کمی فضا آزاد کنید، یا بیرون از زبانهٔ خصوصی امتحان کنید.
a-page-on-plain-http = صفحه‌ای که روی HTTP ساده است نمی‌تواند چیزی را با عبارت عبور نگه دارد.
the-client-was-restarted-meanwhile = برنامه در این فاصله دوباره راه‌اندازی شد. دوباره تلاش کنید.
too-many-saves-are-kept = ذخیره‌های نگه‌داشته بیش از حد زیادند.

## site/keeping.js

keep-follows-and-unfinished-saves = نگه داشتن کانال‌ها و ذخیره‌های ناتمام با عبارت عبور
unlock-your-follows-and-unfinished = باز کردن قفل کانال‌ها و ذخیره‌های ناتمام
vault-is-kept = کانال‌ها و ذخیره‌های ناتمام شما نگه داشته می‌شوند
vault-is-made = از این پس کانال‌ها و ذخیره‌های ناتمام شما نگه داشته می‌شوند.
vault-is-unlocked = قفل کانال‌ها و ذخیره‌های ناتمام شما باز شد.
what-is-on-this-page = ذخیره‌های نگه‌داشته پایان می‌یابند و آنچه از آن‌ها رسیده حذف می‌شود. کانال‌های این صفحه تا بستن آن می‌مانند. هر چه هنوز قفل باشد برای همیشه از دست می‌رود.
delete-the-kept-follows-and-saves = کانال‌ها و ذخیره‌های نگه‌داشته حذف شوند؟

## site/main.js

this-reader-does-not-run = این خواننده درون صفحهٔ دیگری اجرا نمی‌شود. آن را در زبانه‌ای جداگانه باز کنید.
loading-the-reader = در حال بارگیری خواننده…
unfinished-saves-are-lost = ذخیره‌های ناتمام از دست می‌روند.
tab-stopped-by-you = برنامه متوقف شده و دیگر اینترنت مصرف نمی‌کند. برای ادامه صفحه را دوباره بارگیری کنید.
this-stops-the-client = این کار برنامه را در همهٔ زبانه‌ها متوقف می‌کند. بازدید بعدی شما سرورهای نگهبان تازه می‌گیرد و هیچ پل، کانال یا ذخیرهٔ ناتمامی ندارد. تاریخچه و دانلودهای مرورگر پاک نمی‌شوند.
erase-what-this-page = آنچه این صفحه ذخیره کرده پاک شود؟
erase-it = پاک شود
the-reader-did-not-load = خواننده بارگیری نشد. { $reason } اتصال خود را بررسی کنید و صفحه را دوباره بارگیری کنید.

## site/save-list.js

error-finished-first = پیش از آنکه لغو شود تمام شد.

## site/saves.js

no-room-for-file = مرورگر برای این فایل جا ندارد. کمی فضا آزاد کنید، یا بیرون از زبانهٔ خصوصی امتحان کنید.

## site/settings.js

connect-without-your-passphrase = بدون عبارت عبور وصل می‌شوید؟
enter-it = آن را وارد می‌کنم
it-keeps-your-guards = عبارت عبور سرورهای نگهبان و پل‌های شما را نگه می‌دارد. بدون آن، کسی که اتصال شما را زیر نظر دارد خواهد دید که به سرورهای عمومی Lanternshelf وصل می‌شوید.
this-browser-has-no-bridges = این مرورگر با آن عبارت عبور هیچ پلی ندارد. اگر پل نچسبانید، کسی که اتصال شما را زیر نظر دارد خواهد دید که به سرورهای عمومی Lanternshelf وصل می‌شوید.
cost-of-a-choice = در ده دقیقهٔ اول تا { $visit } مصرف می‌کند، به‌اضافهٔ { $hourly } در ساعت.
a-photo-takes-about = یک عکس حدود { $time } طول می‌کشد.
as-last-time-the-lane = مثل دفعهٔ قبل: باند { $lane }
hourly-cost = { $hourly } در ساعت.
hourly-and-visit-cost = { $hourly } در ساعت، به‌اضافهٔ حداکثر { $visit } در ده دقیقه.
ask-connect-anew = از نو وصل می‌شوید؟
connect-anew = اتصال از نو
erased = آنچه این صفحه ذخیره کرده بود پاک شد. برای از بین بردن رد آن از دیسک، داده‌های این سایت را در تنظیمات مرورگر هم پاک کنید. برای ادامه صفحه را دوباره بارگیری کنید.
erasing-refused = مرورگر آن را پاک نکرد. زبانه‌های دیگر این صفحه را ببندید و داده‌های این سایت را در تنظیمات مرورگر پاک کنید. برای ادامه صفحه را دوباره بارگیری کنید.
erased-in-another-tab = آنچه این صفحه ذخیره کرده بود در زبانهٔ دیگری پاک شد، پس این زبانه متوقف شده است. برای ادامه صفحه را دوباره بارگیری کنید.
bridges-set-in-another-tab = در زبانهٔ دیگری پل تنظیم کردید، پس این زبانه و ذخیره‌هایش متوقف شده‌اند. برای ادامه صفحه را دوباره بارگیری کنید.

## site/transport.js

tab-crashed = برنامه به‌سبب خرابی در { $place } متوقف شد. صفحه را دوباره بارگیری کنید.
too-large-to-play = این مرورگر نمی‌تواند این فایل را هم‌زمان با دریافت پخش کند، و فایل بزرگ‌تر از آن است که اول کامل دریافت شود. آن را ذخیره کنید و در یک پخش‌کننده باز کنید.
article = مقاله

## js/launch.js

the-browser-has-too-little = حافظهٔ مرورگر کافی نیست. زبانه‌های دیگر را ببندید و دوباره تلاش کنید.

## marks.js

mark-picture = تصویر
mark-background-picture = تصویر زمینه
mark-picture-or-object = تصویر یا شیء
mark-video = ویدیو
mark-sound = صدا
mark-recording = صدا یا ویدیو
mark-object = شیء
mark-shape = شکل
mark-shapes-on-some-slides = شکل‌هایی در برخی اسلایدها
mark-drawing = ترسیم
mark-diagram = دیاگرام
mark-control = کنترل فرم
mark-unknown-element = عنصر ناشناخته
mark-link = پیوند
mark-merged-with = ادغام‌شده با
mark-merged-above = ادغام‌شده با خانهٔ بالا
mark-merged-before = ادغام‌شده با خانهٔ قبلی
mark-unknown-symbol = نماد ناشناخته
mark-unknown-number = شمارهٔ نامعلوم
mark-hidden-row = سطر پنهان
mark-hidden-column = ستون پنهان
mark-hidden-by-its-format = پنهان‌شده با قالب‌بندی
mark-deleted = حذف‌شده
mark-inserted = افزوده‌شده
mark-hidden = پنهان
mark-struck-out = خط‌خورده
mark-hidden-by-its-colour = پنهان‌شده با رنگ
mark-in-white = به رنگ سفید
mark-not-filled-in = پرنشده
mark-lines-joined-by-a-guess = سطرها با حدس به هم پیوسته‌اند
mark-footnote = پانویس
mark-endnote = پی‌نوشت
mark-note = یادداشت
mark-marked-note = یادداشت نشان‌دار
mark-speakers-note = یادداشت سخنران
mark-comment = نظر
mark-text-box = کادر متن
mark-header = سرصفحه
mark-footer = پاصفحه
mark-header-or-footer = سرصفحه یا پاصفحه
mark-reading = تلفظ
mark-copy = رونوشت
mark-inner-file = فایل درونی
mark-slide = اسلاید
mark-chart-not-shown = نمودار، نشان داده نشده
mark-object-not-shown = شیء، نشان داده نشده
mark-numbers-not-shown = برخی شماره‌های فهرست‌ها، نشان داده نشده
mark-another-version = نسخهٔ دیگری از این ایمیل
mark-outside-the-parts = بیرون از بخش‌های ایمیل
header-from = از
header-sender = فرستنده
header-reply-to = پاسخ به
header-to = به
header-cc = رونوشت
header-bcc = رونوشت پنهان
header-date = تاریخ
header-subject = موضوع
header-keywords = کلیدواژه‌ها
header-comments = توضیحات
header-starts = آغاز
header-resent = { $header } (بازفرستاده)
label-text-box = کادر متن
label-header-or-footer = سرصفحه یا پاصفحه
label-attached = پیوست، فقط در فایل ذخیره‌شده
label-comment-on = نظر دربارهٔ { $cell }
label-at = در { $cell }

## review-words.js

doing-listing = فهرست‌برداری
doing-reading = خواندن
doing-comparing = مقایسه
doing-looking-for-secrets = جست‌وجوی اطلاعات محرمانه
doing-looking-for-old-keys = جست‌وجوی کلیدهای قدیمی
doing-indexing = نمایه‌سازی
doing-sorting-the-index = مرتب‌سازی نمایه
doing-pricing = برآورد هزینه
doing-checking = بررسی
skipped-excluded = کنار گذاشته‌شده
skipped-hidden = پنهان
skipped-symbolic-link = پیوند نمادین
skipped-device = لوله، سوکت یا دستگاه
skipped-home = پوشهٔ خانهٔ یک برنامه، با اطلاعات محرمانه‌اش

## reading/src/refusal.rs

error-key-does-not-open = کلید خراب است: داده‌ای را که به آن اشاره دارد باز نمی‌کند. کلید را دوباره بخواهید.
error-file-newer = این فایل به نسخهٔ تازه‌تر Lanternshelf نیاز دارد. برنامه را به‌روز کنید.
error-file-malformed = فایل با کدهای وارسی خودش نمی‌خواند. از ناشرش بخواهید دوباره آن را منتشر کند.
error-offline = اتصال قطع است: ۶۰ ثانیه است که هیچ سروری پاسخ نداده. اتصال خود را بررسی کنید و دوباره تلاش کنید.
error-busy = شبکه شلوغ است: ۶۰ ثانیه است که چیز مفیدی نفرستاده. بعداً تلاش کنید.
error-not-found = فایل در این شبکه پیدا نشد. مطمئن شوید که اینجا منتشر شده، یا بعداً تلاش کنید.
error-unreachable = شبکه پاسخ نمی‌دهد: به تعداد کافی از سرورهای این فایل دسترسی نبود. بعداً تلاش کنید.
error-key-is-for-a-file = این کلید برای یک فایل است، نه پوشه.
error-no-such-folder = این پوشه چنین زیرپوشه‌ای ندارد. فهرست فایل‌هایش را ببینید.
error-no-base = فقط پوشه‌ای که با نسخهٔ 0.6 یا بالاتر منتشر شده می‌تواند پایهٔ یک ویرایش باشد. این یکی را بدون پایه منتشر کنید.
error-no-key = کلیدی پیدا نشد: کلید با «shelf1» شروع می‌شود. کل کلید را بچسبانید.
error-key-damaged = کلید خراب است: نویسه‌ای در آن اشتباه، کم یا اضافه است. کلید را دوباره کپی کنید و به‌تنهایی بچسبانید.
error-key-newer = این کلید را نسخهٔ تازه‌تر Lanternshelf ساخته است. برنامه را به‌روز کنید.
error-several-keys = در متن بیش از یک کلید هست. هر بار یک کلید بچسبانید.
error-link-damaged = مسیر بعد از کلید خراب یا ناقص است. پیوند را دوباره تا پرانتز پایانی‌اش کپی کنید.
error-several-links = در متن پیوند چند فایل هست. هر بار یک کلید یا پیوند بچسبانید.
error-no-address = نشانی‌ای پیدا نشد: نشانی کانال با «shelffeed1» شروع می‌شود. همهٔ آن را بچسبانید.
error-address-damaged = نشانی خراب است: نویسه‌ای در آن اشتباه، کم یا اضافه است. دوباره کپی کنید.
error-address-newer = این نشانی را نسخهٔ تازه‌تر Lanternshelf ساخته است. برنامه را به‌روز کنید.
error-several-addresses = در متن بیش از یک نشانی هست. هر بار یک نشانی بچسبانید.
error-too-many-follows = برنامه می‌تواند ۲۵۶ کانال را دنبال کند. اول یکی را کنار بگذارید.
error-no-bridge-line = این متن قابل استفاده نیست: سطر هیچ پلی در آن نیست. سطر پل با lanternshelf-bridge-1 شروع می‌شود.
error-too-many-bridges = این متن قابل استفاده نیست: بیش از ۶۴ سطر پل دارد. سه تا کافی است.
error-bridges-lead-nowhere = هیچ‌یک از این پل‌ها به سرور نگهبانی در فایل شبکهٔ شما نمی‌رسد. پل‌های دیگر یا فایل شبکهٔ تازه‌تری بگیرید.
error-no-faster = باند خود این برنامه دست‌کم به سرعت باند field است.
error-not-connected = برنامه وصل نیست. وقتی وصل شد دوباره تلاش کنید.
error-hold-has-begun = باند سریع‌تر شروع شده و پایان زودهنگام آن نشان می‌دهد کارتان کی تمام شده است. اگر با این حال می‌خواهید تمام شود، برنامه را متوقف کنید.
error-not-a-file = این یک پوشه است، نه فایل.
error-not-a-folder = این یک فایل است، نه پوشه یا zip.
error-no-zip = این zip نیست، یا انتهایش افتاده است.
error-zip-cut = این zip ناقص است یا به zip دیگری چسبیده: فایل‌هایی دارد که در فهرست انتهایش نیست. آن را کامل ذخیره کنید.
error-zip-damaged = این zip خراب یا ناقص است، یا بخشی از یک zip چندتکه است.
error-zip-overlaps = این zip پذیرفته نشد: فایل‌هایش مانند یک بمب zip هم‌پوشانی دارند.
error-zip-too-large = این zip بیش از ۵۰۰٬۰۰۰ مورد یا بیش از ۶۴ مبی‌بایت نام دارد. آن را کامل ذخیره کنید.
error-zip-too-deep = این درون بیش از ۴ zip تودرتو است. درونی‌ترین آن‌ها را کامل ذخیره کنید.
error-no-index = این اثر نمایهٔ جست‌وجو ندارد. فقط پوشه‌های منتشرشده با نسخهٔ 0.6 یا بالاتر نمایه دارند.
error-too-many-unchecked = بیش از ۱۰۰۰ فایل برای یافتن این عبارت خوانده نشد. واژه‌های آن را جست‌وجو کنید.
error-query-empty = یک واژه یا عدد برای جست‌وجو بنویسید. نمادها و نشانه‌های نگارشی جست‌وجو نمی‌شوند.
error-query-too-long = جست‌وجو حداکثر می‌تواند ۶۴ واژه و ۱۰۰۰ بایت باشد.
error-query-wildcard = نشانه‌های * و ? و ~ پشتیبانی نمی‌شوند، چون فقط واژه‌های کامل پیدا می‌شوند. هر املا را بنویسید، مانند: Orlov OR Orlova
error-query-exclusion = با NOT یا علامت منها نمی‌توان واژه‌ای را از جست‌وجو کنار گذاشت. برای جست‌وجوی خود آن‌ها از گیومه استفاده کنید.
error-query-nearness = جست‌وجوی واژه‌های نزدیک به هم پشتیبانی نمی‌شود. فقط واژه‌ها، یا عبارتی درون گیومه را بنویسید.
error-query-brackets = پرانتز پشتیبانی نمی‌شود. OR واژه‌ها یا عبارت‌های دو طرفش را به هم وصل می‌کند، مانند: bribe Orlov OR Berg
error-index-malformed = نمایهٔ جست‌وجو خراب منتشر شده است.
error-index-newer = نمایهٔ جست‌وجو به نسخهٔ تازه‌تر Lanternshelf نیاز دارد.
error-words-too-common = این واژه‌ها در فایل‌های بسیار زیادی هستند و نمی‌توان با هم جست‌وجویشان کرد. چند تا را حذف کنید.
error-unknown-kind = این نوع فایل اینجا نمایش داده نمی‌شود. آن را ذخیره کنید و با اینترنت قطع باز کنید.
error-document-damaged = نمایش ممکن نیست: خراب است، گذرواژه می‌خواهد، یا آن چیزی نیست که نامش می‌گوید.
error-document-too-much = نمایش ممکن نیست: بیش از حد بزرگ یا پیچیده است. آن را ذخیره کنید و با اینترنت قطع باز کنید.
error-no-such-attachment = این ایمیل چنین پیوستی ندارد.
error-no-document-worker = نمایش امن سندها روی این رایانه ممکن نیست. برنامه را دوباره راه‌اندازی کنید.
error-article-too-long = برای نمایش به شکل مقاله بیش از حد طولانی است: سقف آن ۴ مگابایت است.
error-article-too-deep = به شکل مقاله نمایش داده نمی‌شود: بیش از ۱۰۰ لایه تودرتو است.
error-article-parts = به شکل مقاله نمایش داده نمی‌شود: بیش از ۲۰۰٬۰۰۰ جزء دارد.
error-article-links = به شکل مقاله نمایش داده نمی‌شود: بیش از ۵٬۰۰۰ پیوند و تصویر دارد.
error-article-cells = به شکل مقاله نمایش داده نمی‌شود: جدول‌هایش بیش از یک میلیون خانه دارند.
error-article-too-complex = برای نمایش به شکل مقاله بیش از حد پیچیده است.
error-no-article-worker = نمایش امن مقاله‌ها روی این رایانه ممکن نیست. برنامه را دوباره راه‌اندازی کنید.
error-pdf-damaged = اینجا نمایش داده نمی‌شود: خراب است یا PDF نیست.
error-pdf-locked = این PDF گذرواژه می‌خواهد. آن را ذخیره کنید و با اینترنت قطع در برنامهٔ دیگری باز کنید.
error-no-such-page = این PDF چنین صفحه‌ای ندارد.
error-page-too-much = این صفحه برای نمایش در اینجا بیش از حد بزرگ یا پیچیده است. صفحهٔ دیگری را امتحان کنید یا فایل را ذخیره کنید.
error-pdf-not-arrived = این بخش PDF هنوز نرسیده است.
error-no-pdf-worker = نمایش امن PDF روی این رایانه ممکن نیست. برنامه را دوباره راه‌اندازی کنید یا فایل را ذخیره کنید.
error-bridge-damaged = این متن قابل استفاده نیست: سطر پل شمارهٔ { $number } ناقص یا دست‌خورده است. دوباره کپی کنید.
error-bridge-version = این متن قابل استفاده نیست: سطر پل شمارهٔ { $number } برای نسخهٔ دیگری از Lanternshelf است.
error-no-such-path = در این اثر فایل یا پوشه‌ای به نام «{ $name }» نیست.
error-too-large-to-read = «{ $name }» باید یک‌جا خوانده شود و بیش از ۱۲۸ مبی‌بایت است. آن را ذخیره کنید و در برنامهٔ دیگری باز کنید.
error-zip-encrypted = «{ $name }» گذرواژه می‌خواهد. کل zip را ذخیره کنید و در برنامهٔ دیگری باز کنید.
error-zip-mismatch = «{ $name }» خراب است: با کد وارسی یا اندازهٔ ثبت‌شده در zip نمی‌خواند.
error-folder-newer = این پوشه را نسخهٔ تازه‌تر Lanternshelf ساخته است.
error-folder-malformed = فهرست فایل‌های پوشه خراب است.
error-folder-false-count = تعدادها یا اندازه‌ها در فهرست فایل‌های پوشه با هم نمی‌خوانند.
error-folder-bad-name = نامی در پوشه خالی است، بیش از ۲۵۵ بایت است، یا ممکن است به بیرون پوشه راه ببرد.
error-folder-collision = دو نام در پوشه با هم تداخل دارند یا به ترتیب نیستند.
error-folder-long-path = مسیری در پوشه بیش از ۲۰۴۸ بایت است.
error-folder-too-large = پوشه بیش از ۱۰ میلیون مورد یا بیش از ۵۱۲ مبی‌بایت نام دارد.
error-bad-folder = این پوشه را نمی‌توان ذخیره یا فهرست کرد؛ به ناشرش بگویید: { $reason }
error-output = فایل ذخیره نمی‌شود: { $reason }.
error-zip-false-count = این zip پذیرفته نشد: می‌گوید { $said } مورد دارد، ولی { $found } مورد دارد.
error-zip-bad-name = این zip پذیرفته نشد: نام «{ $name }» خالی یا خیلی بلند است، یا به بیرون آن راه می‌برد.
error-zip-duplicate = این zip پذیرفته نشد: دو مورد به نام «{ $name }» دارد.
error-zip-bomb = به‌عنوان بمب zip پذیرفته نشد: { $packed } بایت به { $size } بایت باز می‌شد.
error-zip-method = «{ $name }» با روش { $method } فشرده شده که اینجا باز نمی‌شود. کل zip را ذخیره کنید و در برنامهٔ دیگری باز کنید.
error-inexact-attachment = این پیوست را نمی‌توان دقیق بیرون کشید: { $reason } به‌جای آن کل ایمیل را ذخیره کنید.
error-inexact-message = این را نمی‌توان دقیق بیرون کشید: { $reason } به‌جای آن کل صندوق ایمیل را ذخیره کنید.
error-mail-cut = ایمیل در میانهٔ آن بریده شده است.
error-mail-encoding = کدگذاری‌اش خراب است.
error-mail-unknown-encoding = نوع کدگذاری‌اش ناشناخته است.
error-mail-headers = سرآیندهایش خراب است.
error-mail-piece = ایمیل فقط تکه‌ای از آن یا نشانی‌اش را دارد.
error-mailbox-bounds = معلوم نیست پیام کجا آغاز و کجا تمام می‌شود.
error-mailbox-quoting = معلوم نیست صندوق پیش از «From» یک «>» افزوده است یا نه.

## reading/src

error-not-understood = برنامه درخواست را نفهمید. صفحه را دوباره باز کنید.
error-too-large-in-zip = فایل بزرگ‌تر از ۱۲۸ مبی‌بایت را اینجا نمی‌توان از zip بیرون آورد. کل zip را ذخیره کنید.
error-no-such-file = چنین فایلی در پوشه نیست.
error-item-closed = این بسته شده است. کلیدش را دوباره بچسبانید.
error-too-many-keys = این بیش از ۱۰۰۰ کلید است. تعداد کمتری بچسبانید.
error-no-article = این مقاله نیست.
error-no-article-file = این تصویر یا شیوه‌نامه‌ای نیست که مقاله بتواند به کار ببرد.
error-none-followed = هیچ‌کدام دنبال نشد. نشانی { $place } از { $count }: { $reason }
error-shorter-than-listed = این اثر کوتاه‌تر از آن است که فهرست فایل‌هایش می‌گوید.
error-summary-outdated = این خلاصه قدیمی است. فایل را دوباره انتخاب کنید.
warning-renamed = { $name } با نام { $saved }
warning-more-renamed = و { $count } مورد دیگر

## web/src

error-link-used = این پیوند قبلاً استفاده شده یا قدیمی است. برای پیوند تازه `lanternshelf open` را اجرا کنید.
error-one-more-key = چیزی فراموش نشد، چون اکنون یک کلید دیگر هم از بین می‌رفت.
error-cannot-open = { $path } باز نشد: { $reason }.
error-choose-a-folder = این پوشه نیست. پوشهٔ دیگری انتخاب کنید.
error-key-can-be-made = این رایانه هنوز می‌تواند آن کلید را دوباره بسازد، چون یادداشت‌های انتشار در حال استفاده‌اند یا حذف نمی‌شوند. بعداً تلاش کنید.
error-transfers-full = فهرست انتقال‌ها پر است. چند مورد را پاک کنید.
error-name-is-taken = فایل‌های زیادی این نام را دارند. در پوشهٔ دیگری ذخیره کنید.
error-transfer-gone = این انتقال دیگر در فهرست نیست.
error-overtaken = این مورد پس از توقف، منتشر یا فراموش شده است، پس ادامه دادن یعنی پرداخت دوبارهٔ همهٔ هزینه. اگر همین را می‌خواهید دوباره بازبینی کنید.
error-kept-short-passphrase = عبارت عبور باید دست‌کم ۸ نویسه باشد. از چند واژه استفاده کنید.
error-kept-wrong-passphrase = عبارت عبور نادرست است، یا فایل کانال‌های نگه‌داشته خراب است.
error-kept-locked = کانال‌های نگه‌داشته قفل‌اند. اول عبارت عبورشان را وارد کنید.

## src/failure.rs

error-network-file = فایل شبکه در این نسخهٔ خواننده خراب است: { $reason }.
error-no-web-address = هیچ سرور نگهبانی در این شبکه نشانی وب ندارد. از پل یا برنامهٔ نصبی استفاده کنید.
error-foreign-bridges = هیچ‌یک از این پل‌ها به سرور نگهبانی در این شبکه نمی‌رسد.
error-no-bridges = هیچ پلی نگه داشته نشده است.
error-short-passphrase = عبارت عبور باید دست‌کم { $count } نویسه باشد.
error-wrong-passphrase = سرورهای نگهبان این مرورگر با این عبارت عبور نگه داشته نشده‌اند.
error-storage-damaged = آنچه این مرورگر نگه داشته خراب است. برای گرفتن سرورهای نگهبان تازه، داده‌های این صفحه را پاک کنید.
error-no-storage = این مرورگر الان نمی‌تواند چیزی ذخیره کند. بدون عبارت عبور ادامه دهید و اگر پل دارید آن‌ها را بچسبانید.

## client/src/status

warning-small-network = این شبکه با { $count } سرور کوچک‌تر یا خصوصی‌تر از آن است که بتوان در آن پنهان شد. برای ناشناس ماندن به آن تکیه نکنید.
warning-few-in-network = کاربران این شبکه کمتر از آن‌اند که درخواستی در لحظهٔ شروع پنهان بماند: کسی که خط شما را زیر نظر دارد و سروری هم دارد می‌تواند آن را با شروع شما تطبیق دهد. پیش از باز کردن هر چیز حساس چند دقیقه صبر کنید.
warning-few-on-paths = افراد هم‌مسیر با شما کمتر از آن‌اند که درخواستی در لحظهٔ شروع پنهان بماند: کسی که خط شما را زیر نظر دارد و سروری هم دارد می‌تواند آن را با شروع شما تطبیق دهد. پیش از باز کردن هر چیز حساس چند دقیقه صبر کنید.
warning-few-bridges = پل‌ها کم‌اند: پل‌های شما به کمتر از سه سرور نگهبان می‌رسند، پس یک مسدودسازی یا خرابی می‌تواند اتصالتان را قطع کند. از داوطلبان دیگر پل‌های بیشتری بگیرید.
warning-clock = ساعت نادرست است: تاریخ این دستگاه با تاریخ متولیان نمی‌خواند. تاریخ و ساعت را تنظیم کنید؛ اگر درست‌اند، فهرست سرورهای شما قدیمی است، پس فایل شبکهٔ تازه بگیرید.
warning-no-bbr = اینجا TCP BBR مجاز نیست، پس اتصال‌های سریع ممکن است در مسیرهایی که بسته گم می‌کنند از کار بیفتند. در لینوکس net.ipv4.tcp_congestion_control=bbr را با sysctl تنظیم کنید.
warning-stale-pass = شبکه این مجوز را نمی‌پذیرد. مجوز فعلی را از یکی از متولیان بخواهید.
warning-nothing-has-come = ۶۰ ثانیه است که چیزی نرسیده. { $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = اتصال قطع است: برنامه بدون شبکه اجرا شده، پس فقط گزارش‌های نگه‌داشته خوانده می‌شوند. برای وصل شدن آن را متوقف و دوباره اجرا کنید.
warning-no-room-for-field = سرورها یا اتصال شما ظرفیت باند field را ندارند، پس انتقال‌ها فعلاً کندترند. برنامه تا ده دقیقهٔ دیگر دوباره تلاش می‌کند.
warning-no-room-for-lane = شبکه شلوغ است: سرورها برای این باند جا ندارند و باندهای سریع جایشان را به خوانندگان می‌دهند. بعداً تلاش کنید یا از باند کندتری استفاده کنید.
warning-no-room = شبکه شلوغ است: سرورها برای کاربران بیشتر جا ندارند. بعداً تلاش کنید.
warning-lowered = ظرفیت سرورها کم است، پس برنامه فعلاً با سرعت کمتری کار می‌کند. خودبه‌خود به سرعت خودش برمی‌گردد.
warning-no-path = اتصال قطع است: اینترنت شما کار می‌کند و سرور نگهبان پاسخ می‌دهد، اما هیچ سروری پشت آن پاسخ نمی‌دهد. بعداً تلاش کنید؛ اگر ادامه داشت به یکی از متولیان خبر دهید.
warning-tab-unanswered = اتصال قطع است: هیچ‌یک از سرورهای شبکه پاسخ نمی‌دهد. اگر سایت‌های دیگر باز می‌شوند، شاید Lanternshelf اینجا مسدود باشد: از پل استفاده کنید. وگرنه بعداً تلاش کنید یا نسخهٔ تازه‌تری از این صفحه بگیرید.
warning-guards-gone = اتصال قطع است: سرورهای نگهبان فایل شبکهٔ شما از بین رفته یا عوض شده‌اند، یا چیزی اتصال به آن‌ها را پس می‌زند. بعداً تلاش کنید یا فایل شبکهٔ تازه‌تری بگیرید. پل، پروکسی یا پوشهٔ خانهٔ تازه هم نگهبان‌های دیگری به برنامه می‌دهد.
warning-other-version = اتصال قطع است: سرورهای شبکه نسخهٔ دیگری از Lanternshelf دارند که این نسخه نمی‌تواند با آن کار کند. اگر در حال ارتقا هستند بعداً تلاش کنید، یا نسخهٔ آن‌ها را بگیرید.
warning-obstructed = اتصال قطع است: { $obstacles }
warning-no-bridge-answers = اتصال قطع است: هیچ پلی پاسخ نمی‌دهد. اگر اینترنت شما کار می‌کند، شاید اینجا مسدود شده باشند؛ پل‌های دیگری بگیرید.
warning-proxy-unanswered = اتصال قطع است: هیچ سرور نگهبانی از راه پروکسی پاسخ نمی‌دهد. بررسی کنید که پروکسی کار می‌کند؛ اگر کار می‌کند، فایل شبکهٔ تازه‌تری بگیرید.
warning-no-guard-answers = اتصال قطع است: هیچ سرور نگهبانی پاسخ نمی‌دهد. اگر اینترنت شما کار می‌کند، شاید شبکه اینجا مسدود باشد (از پل یا پروکسی‌ای مانند Tor استفاده کنید) یا فایل شبکهٔ شما خیلی قدیمی باشد. اگر همهٔ نگهبان‌های این برنامه از کار افتاده‌اند، پل، پروکسی یا پوشهٔ خانهٔ تازه نگهبان‌های دیگری به آن می‌دهد.
warning-slow-line = اتصال بیش از حد کند است: باند { $lane } همیشه به { $needs } نیاز دارد و این اتصال کمتر از آن می‌کشد، پس انتقال‌ها گیر می‌کنند یا ناموفق می‌شوند. { $step }
warning-lane-needs = { $down } دریافت و { $up } ارسال
warning-lane-offer = باند { $lane } (نیازمند { $needs })
warning-two-slower-lanes = برنامه را متوقف کنید و در { $first } یا در { $second } اجرا کنید، یا از اتصال سریع‌تری استفاده کنید.
warning-slower-lane = برنامه را متوقف کنید و در { $offer } اجرا کنید، یا از اتصال سریع‌تری استفاده کنید.
warning-no-slower-lane = هیچ باندی کمتر از این نمی‌خواهد، پس از اتصال سریع‌تری استفاده کنید.

## net/src/obstacle.rs

warning-website-unreachable = وب‌سایت یک نگهبان در دسترس نیست.
warning-website-misleads = وب‌سایت یک نگهبان پاسخ می‌دهد، ولی به نگهبانش نمی‌رسد.
warning-no-https = یک نگهبان یا پل نشانی عمومی HTTPS ندارد.
warning-bridge-unreachable = پل { $site } در دسترس نیست.
warning-bridge-fails = پل { $site } در دسترس نیست: { $reason }.
warning-bridge-silent = پل { $site } پاسخ نمی‌دهد.
warning-bridge-misleads = پل { $site } پاسخ می‌دهد، ولی به نگهبانش نمی‌رسد.
warning-no-ipv4 = این رایانه راهی به نشانی‌های IPv4 ندارد، نه مستقیم و نه از راه NAT64.

## web/src/notices/saving.rs

error-save-exists = { $path } از پیش هست. آن را جابه‌جا کنید یا با نام دیگری ذخیره کنید.
error-save-bad-name = این دیسک نام { $path } را نمی‌پذیرد. با نام دیگری ذخیره کنید.
error-save-no-such-entry = پوشه چنین فایل یا زیرپوشه‌ای ندارد. فهرست فایل‌هایش را ببینید.
error-save-deleted = آنچه برای { $path } رسیده بود حذف یا جابه‌جا شده است. دوباره دریافتش کنید.
error-save-in-use = این مورد هم‌اکنون در همان جا دریافت می‌شود. منتظر بمانید یا آن را متوقف کنید.
error-save-too-large = { $path } ذخیره نمی‌شود: این دیسک فایلی به این بزرگی را نمی‌پذیرد. روی دیسک دیگری ذخیره کنید.
error-save-silent-disk = { $path } ذخیره نمی‌شود: دیسکش پاسخ نمی‌دهد. آن را دوباره وصل کنید یا روی دیسک دیگری ذخیره کنید.
error-save-disk-full = دیسک پر است: { $path } ذخیره نمی‌شود: { $reason }. کمی جا باز کنید یا روی دیسک دیگری ذخیره کنید.
error-save-disk = { $path } ذخیره نمی‌شود: { $reason }. در پوشه‌ای ذخیره کنید که اجازهٔ نوشتن در آن را دارید.
error-folder-unsaved = این پوشه را نمی‌توان ذخیره کرد؛ به ناشرش بگویید: { $reason }
error-zip-part-unsaved = این بخش از zip را نمی‌توان به‌صورت پوشه ذخیره کرد: { $reason } فایل‌هایش را یکی‌یکی ذخیره کنید.
error-kept-garbled-passphrase = برخی حرف‌های عبارت عبور در راه از دست رفت. آن را تایپ کنید یا با UTF-8 بدهید.
error-kept-newer = این کانال‌ها را نسخهٔ تازه‌تر Lanternshelf نگه داشته است. برنامه را به‌روز کنید.
error-kept-too-large = گزارش‌های نگه‌داشته حداکثر ۱ گیبی‌بایت جا می‌توانند بگیرند.
error-kept-follows-file = فایل کانال‌های نگه‌داشته قابل استفاده نیست: { $reason }.
error-kept-stories-file = فایل گزارش‌های نگه‌داشته، kept-stories، قابل استفاده نیست: { $reason }.
error-kept-unsaved = این فقط تا توقف برنامه می‌ماند، مگر آنکه ذخیرهٔ بعدی موفق شود: { $reason }.

## client/src/wallet

pass-nothing-drawn = برای این دوره چیزی برداشت نشده است
pass-left = { $left } از { $total } تا { $date } باقی است
pass-left-at-most = حداکثر { $left } از { $total } تا { $date } باقی است
pass-coming = { $left }، و { $amount } از آن هنوز در حال برداشت است
pass-held = { $left }. { $amount } دیگر برای انتشار ناتمام نگه داشته شده است
pass-cost = هزینه: { $due } از سهمیه.
pass-cost-leaves = هزینه: { $due } از سهمیه، و { $left } باقی می‌ماند.
pass-cost-paid = { $cost } تلاش پیشین { $paid } دیگر را پرداخته است.
pass-cannot-pay = پرداخت ممکن نیست: { $reason }
pass-take-care = مراقب باشید: { $reason }
pass-clock-hours-ahead = ساعت این رایانه { $count } ساعت از ساعت متولیان جلوتر است. تاریخ و ساعتش را تنظیم کنید.
pass-clock-days-ahead = ساعت این رایانه { $count } روز از ساعت متولیان جلوتر است. تاریخ و ساعتش را تنظیم کنید.
pass-some-stands-out = { $amount } از سهمیه جلب توجه می‌کند: یکی از متولیان آن را امضا نکرده است. یک سرور می‌تواند بفهمد هر چه با آن پرداخت شود یک ناشر دارد. برنامه تا ده دقیقهٔ دیگر دوباره می‌پرسد؛ اگر ادامه یافت، به یکی از متولیان بگویید.
pass-spending-stands-out = { $amount } از آنچه خرج می‌شود جلب توجه می‌کند: یکی از متولیان آن را امضا نکرده است. یک سرور می‌تواند بفهمد هر چه با آن پرداخت شود یک ناشر دارد. برنامه تا ده دقیقهٔ دیگر دوباره می‌پرسد؛ اگر ادامه یافت، به یکی از متولیان بگویید.
pass-stands-out = سهمیه‌ای که این کار لازم دارد جلب توجه می‌کند: یکی از متولیان آن را امضا نکرده است. یک سرور می‌تواند بفهمد هر چه با آن پرداخت شود یک ناشر دارد. برنامه تا ده دقیقهٔ دیگر دوباره می‌پرسد؛ اگر ادامه یافت، به یکی از متولیان بگویید. آن‌وقت دوباره تلاش کنید. اگر با این حال می‌خواهید خرجش کنید، از نو شروع کنید و هشدار را بپذیرید، یا گزینهٔ ‎--stand-out را بیفزایید.
pass-needed-by-others = انتشارهای دیگری که در جریان‌اند بقیهٔ سهمیه را لازم دارند.
pass-still-drawing = سهمیهٔ مجوز هنوز در حال برداشت است، یا انتشارهای دیگر آن را لازم دارند. برنامه را روشن بگذارید و بعداً تلاش کنید.
pass-wait-or-ask = صبر کنید تا تمدید شود، یا از یکی از متولیان بخواهید آن را بیشتر کند و سپس تازه‌اش کنید. شناسهٔ مجوز { $id } است.
pass-too-little = از سهمیهٔ مجوز { $left } مانده و این کار { $cost } لازم دارد. { $reason }
pass-too-little-unheld = از سهمیهٔ مجوز { $left } مانده و این کار { $cost } لازم دارد. { $held } دیگر صرف انتشاری شد که تمام نشد. { $reason }
pass-rest-not-granted = شمار متولیان فعلی که این مجوز را پذیرفته‌اند برای امضای { $amount } دیگر از سهمیه کافی نیست. از یکی از متولیان بپرسید.
pass-not-granted = متولیان به این مجوز سهمیه‌ای نمی‌دهند: متوقف شده است یا شمار کافی آن را نپذیرفته‌اند. از یکی از متولیان بپرسید.
pass-rest-unanswered = شمار متولیانی که پاسخ داده‌اند برای برداشت { $amount } دیگر از سهمیه کافی نیست. برنامه را روشن بگذارید: تا ده دقیقهٔ دیگر دوباره تلاش می‌کند.
pass-unanswered = شمار متولیانی که پاسخ داده‌اند برای برداشت سهمیهٔ مجوز کافی نیست. برنامه را روشن بگذارید: تا ده دقیقهٔ دیگر دوباره تلاش می‌کند.
pass-wrong-date = تاریخ این رایانه از فهرست‌های متولیان خیلی جلوتر است، پس سهمیه برداشت نمی‌شود. تاریخ را تنظیم کنید؛ اگر درست است، متولیان کافی پاسخ نمی‌دهند.
pass-unsaved = سهمیه در پوشهٔ خانهٔ برنامه ذخیره نمی‌شود، پس چیزی برداشت یا خرج نمی‌شود. روی دیسکش جا باز کنید و ببینید قابل نوشتن باشد.
pass-spent-by-a-copy = رونوشتی از این پوشهٔ خانه دست‌کم { $amount } از سهمیه‌اش را خرج کرده است، چنان‌که پس از بازیابی از پشتیبان پیش می‌آید. اگر بازیابی نکرده‌اید، به یکی از متولیان بگویید.
pass-drawn-elsewhere = پوشهٔ خانهٔ دیگری با همین مجوز { $amount } از سهمیه را برداشته است. اگر شما نبودید به یکی از متولیان بگویید؛ اگر بودید، برای هر کدام مجوزی جدا بخواهید.
pass-tokens-refused = سرورها پیوسته ژتون‌های مجوز را رد می‌کنند، پس شاید تاریخ این رایانه یا فهرست متولیانش به‌روز نباشد. تاریخ را بررسی کنید، برنامه را روشن بگذارید و بعداً تلاش کنید.
pass-tokens-unchecked = هیچ سروری نگفته که ژتون‌های مجوز هنوز معتبرند یا نه، پس ژتون دیگری خرج نشد. اتصال خود را بررسی کنید و بعداً تلاش کنید.
pass-tokens-unsaved = ژتون‌های مجوز در پوشهٔ خانهٔ برنامه ذخیره نمی‌شود، پس آنجا جا باز کنید: { $reason }.

## web/src/notices/publishing.rs

error-ask-for-a-pass = انتشار مجوز می‌خواهد. از یکی از متولیان بخواهید.
error-bad-base = ویرایش پیشین قابل استفاده نیست: { $reason }
error-neither-file-nor-folder = این نه فایل است و نه پوشه. مورد دیگری انتخاب کنید.
error-publish-no-pass = انتشار مجوز می‌خواهد. برنامه را با ‎--pass FILE اجرا کنید.
error-publish-pass-refused = شبکه مجوز را نپذیرفت: باطل شده یا ناشناخته است. از یکی از متولیان مجوز تازه بخواهید.
error-publish-no-witnesses = سرورهای کافی برای بررسی ژتون‌های مجوز پاسخ نمی‌دهند. بعداً تلاش کنید.
error-publish-network-full = شبکه پر است: سرورهایش برای این جا ندارند. به یکی از متولیان بگویید. هزینهٔ بخش بارگذاری‌شده پرداخت شده و فقط اگر همین فایل را دوباره منتشر کنید حساب می‌شود.
error-publish-room-taken = شبکه شلوغ است: تقریباً پر است و انتشارهای دیگر جای باقی‌مانده را گرفته‌اند. یک دقیقهٔ دیگر تلاش کنید: هزینهٔ آنچه از فایل بارگذاری شده دوباره پرداخت نمی‌شود.
error-publish-reclaimed = بخشی از بارگذاری از دست رفته، چون شبکه جا کم دارد یا تازه سرورهای زیادی از دست داده است. دوباره منتشر کنید.
error-publish-busy = شبکه شلوغ است: ۶۰ ثانیه است که چیزی نپذیرفته. بعداً تلاش کنید.
error-publish-unreachable = شبکه پاسخ نمی‌دهد: به تعداد کافی از سرورهایش دسترسی نبود. بعداً تلاش کنید.
error-publish-unseeded = شبکه دادهٔ ذخیره‌شده‌ای برای آمیختن با فایل نداد. از یکی از متولیان بخواهید دادهٔ اولیه در آن بگذارد.
error-publish-one-courier = فقط یکی از سرورهای پیک شبکه کار می‌کند، و برای انتشار بدون نشان‌دار شدن دو تا لازم است. به یکی از متولیان بگویید یا بعداً تلاش کنید.
error-publish-few-receipts = سرورهای کافی رسید ندادند، پس فایل ذخیره نشده است. بعداً تلاش کنید: هزینهٔ آنچه از فایل بارگذاری شده دوباره پرداخت نمی‌شود.
error-publish-old-servers = سرورهای شبکه نسخهٔ قدیمی‌تری دارند که نمی‌تواند ذخیره شدن فایل را بررسی کند. از یکی از متولیان بخواهید آن‌ها را به‌روز کند: هزینهٔ آنچه از فایل بارگذاری شده دوباره پرداخت نمی‌شود.
error-under-way = این مورد هم‌اکنون در حال انتشار است. صبر کنید تمام شود یا لغوش کنید.
error-publish-cost-rose = چیزی منتشر نشد، چون هزینه‌اش بالا رفته است: در این فاصله تلاش پیشینی تمام یا فراموش شده. برای خلاصهٔ تازه دوباره منتشر کنید.
error-publish-other-content = تلاش پیشین محتوای دیگری فرستاده که نمی‌توان آن را ادامه داد. دوباره منتشر کنید.
error-publish-too-large = هر اثر حداکثر ۴ تبی‌بایت جا دارد. بخش‌های کوچک‌تری منتشر کنید.
error-publish-base-lost = بخشی از ویرایش پیشین دیگر در شبکه نیست. بدون پایه منتشر کنید.
error-publish-long-name = نام بیش از ۱۰۲۴ بایت است. آن را تغییر دهید.
error-publish-unread = آنچه باید منتشر شود خوانده نمی‌شود: { $reason }.
error-publish-no-record = سابقه‌ای که ادامهٔ انتشار را ممکن می‌کند ذخیره نمی‌شود: { $reason }.
error-stopped-part-way = { $reason } دست‌کم { $amount } از سهمیه خرج آن شده است. در تکرار فقط هزینهٔ بقیه پرداخت می‌شود، مگر آنکه بخش بارگذاری‌شده تغییر کرده باشد.
error-source-unreadable = { $path } خوانده نمی‌شود: { $reason }. مسیر و دسترسی‌هایش را بررسی کنید.
error-source-changed = { $path } پس از انتخاب تغییر کرده، پس کلیدی در کار نیست. وقتی نهایی شد دوباره منتشر کنید.
error-source-removed = { $path } پس از انتخاب جابه‌جا یا حذف شد، پس کلیدی در کار نیست. از جای تازه‌اش منتشر کنید یا از آن بگذرید.
error-source-secret = { $path } یکی از اطلاعات محرمانهٔ خود Lanternshelf را دارد که هرگز منتشر نمی‌شود. آن را کنار بگذارید.
error-source-unsearched = نشد { $path } را تا آخر برای اطلاعات محرمانهٔ خود Lanternshelf گشت، پس کلیدی در کار نیست. شاید بایگانی خرابی در آن باشد: بازش کنید و محتوایش را منتشر کنید. یا دوباره تلاش کنید، و اگر لوله بود با یک فایل.
error-source-home = { $path } پوشهٔ خانهٔ یک برنامه است و اطلاعات محرمانه‌اش می‌تواند هویت شما را فاش کند. پوشهٔ دیگری انتخاب کنید.
error-source-holds-key = در { $path } یک کلید هست. کلید ویرایش پیشین هر چه را حذف یا تغییر داده‌اید باز می‌کند، پس آن را کنار بگذارید. اگر کلید گزارش دیگری است، مسیر این فایل را در ‎--allow-keys-in بدهید، یا برای لوله '*' را.
error-source-folder = { $path } منتشر نمی‌شود: { $reason } بخش‌های کوچک‌تری از آن را منتشر کنید.
error-bad-pattern = یکی از الگوهای کنار گذاشتن قابل استفاده نیست: { $reason }.
error-long-patterns = الگوها خیلی زیاد یا خیلی بلندند. کمتر بنویسید و برای بخش‌های متفاوت `*` بگذارید.
error-pattern-inside = الگوی «{ $pattern }» نمی‌تواند آنچه درون { $path } است را کنار بگذارد، چون آن یا کامل می‌رود یا هیچ. آن مورد را از درونش بردارید، یا همه‌اش را کنار بگذارید، یا فقط مسیرهای موردنظرتان را بدهید.
error-pattern-unlisted = الگوی «{ $pattern }» نمی‌تواند آنچه شاید درون { $path } باشد را کنار بگذارد، چون بایگانی‌ای است (یا دارد) که فهرست نمی‌شود. بازش کنید یا کنارش بگذارید. برای فرستادن کامل آن، الگو را «{ $whole }» بنویسید.
error-source-no-editions = فقط یک پوشه می‌تواند ویرایش تازهٔ پوشهٔ دیگری باشد. این را بدون پایه منتشر کنید.
error-source-unindexed = نمایهٔ جست‌وجو در { $path } ساخته نمی‌شود: { $reason }. جا باز کنید یا بدون نمایه منتشر کنید.
error-not-cleaned = { $path } پاک‌سازی نشد: { $reason }.
error-none-cleaned = در { $path } فایلی نیست که بتوان پاک‌سازی کرد.
error-clean-other-format = قالبش JPEG، PNG، WebP، HEIC، MP4 یا MOV نیست
error-clean-damaged = خراب یا ناقص است
error-clean-too-large = بخشی از آن خیلی بزرگ است
error-clean-unlisted = با «{ $name }» کدگذاری شده که ممکن است جزئیاتی در خود داشته باشد. تبدیلش کنید و نتیجه را پاک‌سازی کنید
error-clean-layout = ساختارش نامعمول است. تبدیلش کنید و نتیجه را پاک‌سازی کنید
error-clean-broke-off = خواندنش نیمه‌کاره ماند
error-clean-still-holds = رونوشتش هنوز این‌ها را می‌داشت: { $left }
error-clean-needs-recoding = تصویر یا صدایی دارد که فقط با کدگذاری دوباره حذف می‌شود: { $hidden }. فرمان `{ $command }` را با مدتی که باید پخش شود اجرا کنید و نتیجه را پاک‌سازی کنید
error-clean-changed = هنگام خواندن تغییر کرد
error-clean-not-a-file = پیوند یا فایل ویژه است

## web/src/notices/posting.rs

error-post-title = عنوان باید چیزی دیدنی داشته باشد و حداکثر ۱۰۰۰ بایت باشد.
error-post-secret-in-title = عنوان یکی از اطلاعات محرمانهٔ خود Lanternshelf را دارد که هرگز پست نمی‌شود. عنوان دیگری انتخاب کنید.
error-post-copies = هر گزارش می‌تواند ۱ تا ۲۴ نسخه داشته باشد.
error-post-no-such-entry = در سرورهایی که پاسخ می‌دهند، کانال پست { $entry } را ندارد. اگر تأیید شده بود، بعداً تلاش کنید.
error-post-shared-number = چند پست این شماره را دارند، پس چیزی پست نشد. بگویید کدام را اصلاح می‌کند: { $choices }. پیش‌نمایش عنوان پست انتخاب‌شده را نشان می‌دهد.
error-post-choice = { $entry }
error-post-choice-correction = { $entry } (اصلاحیهٔ { $old })
error-post-either = { $first }، یا { $second }
error-post-outdated = پست { $entry } قبلاً اصلاح شده، پس چیزی پست نشد. تازه‌ترین نسخهٔ گزارش پست { $newest } است. برای تغییرش، اصلاحیهٔ پست { $newest } را بفرستید.
error-post-tangled = این همان پست { $entry } است، ولی کانال شاخه‌های زیادی دارد و نمی‌توان تأییدش کرد. پست تازهٔ بعدی آن‌ها را یکی می‌کند.
error-post-contested = این همان پست { $entry } است، ولی پست دیگری هم این شماره را دارد و شاید همان تأیید شده باشد، پس چیزی پست نشد. اگر برای این یکی هرگز شماره‌ای نشان داده نشد، آن را به‌عنوان اصلاحیهٔ پست { $entry } بفرستید.
error-post-gap = برخی پست‌های کانال تا شمارهٔ { $entry } اکنون خوانده نمی‌شوند، پس چیزی پست نشد: این شاید تکراری باشد یا اصلاحیه‌ای را خنثی کند. بعداً تلاش کنید. اگر از دست رفته‌اند و مطمئنید این پست تازه است، ‎--despite-gaps را بیفزایید.
error-post-fewer-copies = این همان پست { $entry } است، با نسخه‌های کمتر. برای افزودن نسخه، آن را به‌عنوان اصلاحیهٔ همان پست بفرستید.
error-post-corrected = این همان پست { $entry } است و پست { $by } آن را اصلاح کرده، پس چیزی پست نشد. برای بازگرداندنش، آن را به‌عنوان اصلاحیهٔ پست { $by } بفرستید.
error-post-maybe-corrected = پست { $entry } اصلاح‌شده با پست { $by } نشان داده می‌شود که شاید از گزارش دیگری باشد، پس چیزی پست نشد. اگر همان گزارش است، پست { $by } را اصلاح کنید. وگرنه این را به‌عنوان اصلاحیهٔ پست { $own } بفرستید.
error-post-closed = کانال بسته شده است. کانال تازه‌ای بسازید.
error-post-spoiled = کس دیگری که فایل محرمانهٔ کانال را دارد آن را از کار انداخته است. آن را ببندید و کانال تازه‌ای بسازید.
error-post-newer = آخرین بار نسخهٔ تازه‌تر Lanternshelf در این کانال نوشته است. برنامه را به‌روز کنید.
error-post-no-quorum = سرورهای کافی در شبکه پاسخ نمی‌دهند، پس چیزی پست نشد. بعداً تلاش کنید.
error-post-unread = آخرین پست‌های کانال اکنون خوانده نمی‌شوند. دوباره تلاش کنید.
error-post-contended = دستگاه‌های زیادی در این کانال پست می‌کنند، پس چیزی پست نشد. دوباره تلاش کنید.
error-post-full = سرورها برای کانالی دیگر، یا نسخه‌های بیشتر در این کانال، جا ندارند. به یکی از متولیان بگویید.
error-post-unconfirmed = سرورها آن را تأیید نکردند، ولی شاید باز هم ظاهر شود. همان را دوباره بفرستید؛ چیزی دو بار افزوده نمی‌شود.
error-post-story = گزارش خوانده نمی‌شود: { $reason }
error-bad-label = هر پست با شماره‌اش نام برده می‌شود، یا اگر دو پست یک شماره دارند، مانند ‎2-9f03c1aa.
error-no-feed-secret = این فایل محرمانهٔ کانال نیست؛ آن با «shelfsecret1» آغاز می‌شود.
error-feed-secret-damaged = فایل محرمانهٔ کانال خراب است: نویسه‌ای نادرست یا جاافتاده است. دوباره کپی کنید.
error-feed-secret-newer = فایل محرمانهٔ کانال را نسخهٔ تازه‌تر Lanternshelf ساخته است. برنامه را به‌روز کنید.
error-feed-name = نام کانال باید چیزی دیدنی داشته باشد و حداکثر ۱۶۰ بایت باشد.
error-secret-in-feed-name = این نام یکی از اطلاعات محرمانهٔ خود Lanternshelf را دارد و همهٔ خوانندگان آن را می‌دیدند. نام دیگری انتخاب کنید.
error-feed-name-taken = فایل‌های زیادی این نام را دارند. پوشهٔ دیگری انتخاب کنید.
error-feed-file-exists = { $path } از پیش هست و دست‌نخورده ماند. نام دیگری انتخاب کنید.
error-feed-file-unwritten = { $path } نوشته نمی‌شود: { $reason }.
error-bad-feed-file = { $path } به‌عنوان کانال قابل استفاده نیست: { $reason }
error-feed-is-no-file = { $path } به‌عنوان کانال قابل استفاده نیست: فایل نیست.
