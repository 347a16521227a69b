### Arabic. Model-translated from en.ftl, and not checked by a person.

## index.html

publishing-takes-a-pass = يحتاج النشر إلى تصريح يمنحه أمناء الشبكة للصحفيين. إن كان لديك تصريح فأوقف البرنامج وشغّل { $command }.
files-that-may-hold-keys = الملفات التي يجوز أن تحوي مفاتيح تقارير أخرى ({ $option })، ملف في كل سطر
your-lane = مسارك: { $lane }
monthly-cost = { $size } في الشهر
post-tab = منشور
cost-of-each-hour = أي { $size } لكل ساعة يعمل فيها البرنامج، سواء جلبت شيئًا أم لا، إضافة إلى ترويسات الحزم. هذا التدفق الثابت هو ما يخفيك.
cost-of-a-visit = تستهلك الزيارة السريعة حتى { $size } في أول عشر دقائق من عمل البرنامج، سواء قرأت أم لا، وخمسة أمثال ذلك في اليوم على الأكثر.
steady-turns-it-off = الأمر { $command } يعطّلها.
with-a-pass-they-always-can = مع تصريح أو { $option } يمكنهما ذلك دائمًا، فاقرأ من مجلد رئيسي ليس فيه أي منهما.
how-to-change-lane = للتغيير، أوقف البرنامج وشغّل { $command }.
bridges-count-from-next-start = يسري ذلك من التشغيل التالي: أوقف البرنامج وشغّل { $command }.
language = اللغة
what-to-do = ماذا أفعل؟
feeds = القنوات
search-titles = البحث في العناوين
keys-in-the-message = المفاتيح في الرسالة
change-where-files-are-saved = تغيير مكان حفظ الملفات
this-publication = هذه المادة
viewer = العارض
the-way-to-this-folder = الطريق إلى هذا المجلد
files = الملفات
how-far-this-step = تقدّم هذه الخطوة
preview = معاينة
the-feeds-entries = منشورات القناة
bridges = الجسور
in-this-folder = في هذا المجلد
model-translated = ترجم هذه الصفحةَ نموذجٌ لغوي ولم يراجعها أحد. عند الشك، اقرأ النص الإنجليزي.
the-up-and-down-arrow = مفتاحا السهم للأعلى وللأسفل ينقلانك بين الصفوف.
stay-on-this-lane = البقاء في هذا المسار
stories = التقارير
get-a-file = جلب ملف
publish = نشر
follow-feeds = متابعة القنوات
paste-a-feeds-address = ألصق عنوان قناة، أو قائمة كاملة
follow = متابعة
kept-follows-and-stories = تُخزَّن القنوات والتقارير المحتفَظ بها مشفّرةً على هذا الحاسوب، ويمكن قراءتها دون اتصال. لا يُسجَّل أيُّ التقارير فتحت.
passphrase = عبارة المرور
the-same-again = أعد كتابتها
disk-space-for-stories = مساحة القرص للتقارير، بالميغابايت
all-of-it-is-taken = تُحجز المساحة كلها دفعة واحدة كي لا يكشف حجمها شيئًا. يُحتفظ بأحدث التقارير. مع 0 يُحتفظ بالعناوين فقط.
delete-what-is-kept = حذف ما هو محتفَظ به
stories-from-the-feeds = تصل تقارير القنوات التي تتابعها بدلًا من بيانات التمويه، قبل أن تطلبها. فتح تقرير وصل لا يستغرق وقتًا، ولا يراه أحد في الشبكة.
mark-all-as-read = تعليم الكل كمقروء
copy-its-address = نسخ عنوانها
unfollow = إلغاء المتابعة
back-to-the-list = → العودة إلى القائمة
paste-a-key = ألصق مفتاحًا، أو الرسالة التي جاء فيها كاملة
look-up = بحث
cancel-the-look-up = إلغاء البحث
a-key-is-a-long = المفتاح رمز طويل يبدأ بـ «shelf1» ويفتح ملفًا أو مجلدًا واحدًا. يوزّعه من نشر الملف، وغالبًا داخل رابط.
size = الحجم
saves-in = مكان الحفظ
change = تغيير
copy-link = نسخ الرابط
try-another-copy = تجربة نسخة أخرى
close = إغلاق
download-with-the-browser = التنزيل بالمتصفح
search-the-text = البحث في النص
find-names = البحث في الأسماء
try-again = إعادة المحاولة
you-will-see-what = سترى ما سيُرسل وما قد يكشفه قبل إرسال أي شيء.
check-for-a-raise = التحقق من زيادة الحصة
options = خيارات
leave-out-these-names = استبعد هذه الأسماء أو الأنماط، واحد في كل سطر
include-hidden-files = تضمين الملفات المخفية
index-the-text = فهرسة النص ليتمكن القرّاء من البحث فيه
for-a-new-edition = لطبعة جديدة: مفتاح الطبعة السابقة. تدفع فقط مقابل ما تغيّر
review-with-these-options = المراجعة بهذه الخيارات
choose-a-file-or-folder = اختيار ملف أو مجلد
before-you-publish = قبل أن تنشر
use-a-copy-without-positions = استخدام نسخة بلا مواقع وأسماء وأجهزة وأوقات
publish-for-good = نشر بلا رجعة
cancel = إلغاء
a-feed-brings-your-stories = توصل القناة تقاريرك إلى متابعيها وتثبت أنها منك. وهي أيضًا تربط بعضها ببعض.
choose-a-feeds-secret-file = اختيار الملف السري لقناة
make-a-new-feed = إنشاء قناة جديدة
the-name-that-followers-see = الاسم الذي يراه المتابعون
choose-where-to-keep-it = اختيار مكان حفظها
its-address-for-readers = عنوانها، للقرّاء
list-its-entries-to-correct = عرض منشوراتها لتصحيح أحدها
do-not-correct-it = عدم تصحيحه
title = العنوان
the-storys-key = مفتاح التقرير
the-number-that-it-corrects = رقم المنشور الذي يصحّحه، إن وُجد
copies = النسخ
more-copies-make-a-story = كلما زادت النسخ صعب إسكات التقرير بمصادرة خوادمه. كل نسخة تنشر التقرير وصفحة القناة مرة أخرى. سترى التكلفة كاملة قبل إرسال أي شيء.
post = إرسال
transfers = عمليات النقل
transfers-outlast-the-tab = تستمر عمليات النقل إن أغلقت هذا التبويب.
a-saved-document-can-contact = قد يتصل المستند المحفوظ بالإنترنت حين تفتحه في برنامج آخر، فافتح المستندات المشبوهة والإنترنت مفصول.
unfinished-saves = عمليات حفظ غير مكتملة
these-are-pieces-of-documents = هذه أجزاء من مستندات في مجلدات مخفية. لإكمال أحدها ألصق مفتاحه واحفظه من جديد.
unfinished-publishing = نشر غير مكتمل
the-client-keeps-no-file = لا يحتفظ البرنامج بأسماء الملفات. للإكمال أو لرؤية المفتاح مجددًا، اختر الملف نفسه أو أعد إرسال المنشور. لا تدفع مرتين مقابل ما رُفع، إلا إذا تغيّر الملف أو نُقل منذ ذلك الحين.
forget-it = نسيان ذلك
outside-a-fast-visit-two = خارج الزيارة السريعة، يمكن لخادمين يقارنان ما يريانه أن يربطاك بملف.
other-lanes = مسارات أخرى
lane = المسار
speed = السرعة
a-month = في الشهر
a-rare-lane = المسار النادر يعني حشدًا أصغر تختبئ فيه.
stop-the-client = إيقاف البرنامج
you-connect-only-through-bridges = أنت تتصل عبر الجسور فقط.
blocked-or-watched-use-bridges = محجوب أو مراقَب؟ استخدم الجسور
a-bridge-is-an-unlisted = الجسر مدخل غير معلن يبدو كموقع عادي. احصل على ثلاثة من متطوعين مختلفين.
paste-all-of-your-bridges = ألصق أسطر جسورك كلها
use-these-bridges = استخدام هذه الجسور
use-none = بلا جسور
what-others-can-see = ما يراه الآخرون
whoever-watches-your-connection = من يراقب اتصالك
sees-that-you-run-lanternshelf = يرى أنك تستخدم Lanternshelf، وفي أي مسار ومتى.
your-proxy-may-disguise-that = قد يموّه الوكيل (البروكسي) ذلك.
they-cannot-tell-whether = ولا يستطيع أن يعرف هل تجلب شيئًا ولا ماذا تجلب.
one-volunteers-server = خادم متطوع واحد
knows-your-address = يعرف إما عنوانك على الإنترنت وإما الملف، ولا يعرف الاثنين معًا أبدًا. وإن تعاون خادمان في طرفي طريقك أمكنهما الربط بينهما ومعرفة ما تتابعه.
whoever-searches-this-computer = من يفتّش هذا الحاسوب
finds-the-files = يجد الملفات التي حفظتها. لا يخزّن Lanternshelf مفاتيح ولا سجلًا، ولا يخزّن القنوات والتقارير إلا إن احتفظت بها، ومشفّرةً.
whoever-watches-sees-when = من يراقبك يرى متى تبدأ. فإن بدأت لحظة ظهور خبر أمكنه تخمين السبب.
path = الموضع
go = انتقال
up = للأعلى
choose-this-folder = اختيار هذا المجلد

## site/parts.html

needs-script = يحتاج هذا القارئ إلى JavaScript وWebAssembly. فعّلهما لهذه الصفحة، أو ثبّت برنامج Lanternshelf الذي لا تحتاج أوامره إلى أي منهما.
needs-web-assembly =
    يحتاج هذا القارئ إلى WebAssembly، وهو غير موجود أو معطّل في هذا المتصفح.
    حدّث المتصفح أو استخدم غيره. لا يسمح به متصفح Tor إلا في المستوى «القياسي»، ولا يسمح به نمط المنع (Lockdown Mode) إلا للمواقع التي تستثنيها.
    إن كنت تحتاج إلى هذه الحماية فأبقِها، وثبّت برنامج Lanternshelf على حاسوب بدلًا من ذلك.
copy-that-needs-no-trust = للحصول على نسخة لا تحتاج إلى هذه الثقة، احفظ { $file }، وتحقق منه كما يشرح دليل القرّاء بمفتاح توقيع الشبكة الذي تأخذه من شخص تثق به، ثم افتحه من جهازك. أو ثبّت برنامج Lanternshelf.
the-reader-as-one-file = القارئ في ملف واحد
read-without-showing-what = اقرأ دون أن يُعرف ماذا تقرأ
this-page-fetches-news-documents = تجلب هذه الصفحة أخبارًا ومستندات وأفلامًا من شبكة يديرها متطوعون. وهي مجانية ولا تحتاج إلى حساب.
your-phone-company-or-wi = ترى شركة الاتصالات أو صاحب شبكة Wi-Fi أنك تستخدم Lanternshelf، لكن لا يرون ماذا تقرأ.
to-hide-that-it-uses = لإخفاء ما تقرأ، تستهلك الصفحة بيانات طوال بقائها مفتوحة، حتى وأنت لا تقرأ شيئًا.
do-you-pay = هل تدفع بحسب البيانات التي تستهلكها؟
keep-your-ways-into = الاحتفاظ بمداخلك إلى الشبكة بعبارة مرور
the-first-servers = أول الخوادم التي تتصل بها ترى عنوانك على الإنترنت. دون عبارة مرور يختار هذا الملف خوادم جديدة كلما فتحته، وكل خادم جديد قد يكون لجاسوس.
yes-save-data = نعم: وفّر البيانات
no-be-fast = لا: أريد السرعة
nothing-connects-until-you-answer = لن يحدث أي اتصال حتى تجيب. إن كان Lanternshelf محجوبًا أو خطرًا حيث أنت، فألصق أولًا جسرًا في الأسفل، وهو مدخل سري.
paste-bridges-again = افعل ذلك حتى لو فعلته من قبل.
this-file-keeps-bridges = لا يحتفظ هذا الملف بالجسور إلا بعبارة مرور.
your-file-opens-within = سيُفتح ملفك خلال دقيقة، في وقت عشوائي. عدد من يبدؤون معك أقل من أن يُخفي طلبًا الآن.
open-it-now-anyway = افتحه الآن رغم ذلك
whoever-runs-this-website-could = من يدير هذا الموقع يستطيع تعديله ليتجسس عليك.
begin-with-a-fast-visit = البدء بزيارة سريعة
each-tab-has-a-lane = لكل تبويب مساره الخاص، ويستهلك هذا القدر.
without-a-passphrase-this-file = دون عبارة مرور، ينسى هذا الملف ما استهلكته زيارات اليوم السابقة.
this-browser-could-not-store = تعذّر على هذا المتصفح تخزين جسورك. احتفظ بأسطرها وألصقها مجددًا حين تفتح هذه الصفحة في المرة القادمة.
keep-this-tab-open-until = أبقِ هذا التبويب مفتوحًا حتى ينتهي الحفظ، وإلا بدأ من جديد. يصل المجلد في ملف zip.
keep-saves-under-a-passphrase = الاحتفاظ بعمليات الحفظ بعبارة مرور
if-this-tab-is-closed = إن أُغلق هذا التبويب فافتح الصفحة مجددًا وافتح قفل عمليات الحفظ لتستمر. يصل المجلد في ملف zip.
keep-your-follows = الاحتفاظ بقنواتك للزيارة القادمة
they-stay-in-this-browser = تبقى مشفّرة في هذا المتصفح. من يفتّش هذا الجهاز يرى أنك تحتفظ بشيء وكم حجمه تقريبًا، لكن لا يرى ما هو. لا يُسجَّل أي شيء آخر تفتحه. لا يمكن استعادة عبارة المرور إن ضاعت.
this-browser-has-no-room = لا مساحة في هذا المتصفح للاحتفاظ بأحدث قنواتك أو عمليات الحفظ. أبقِ هذا التبويب مفتوحًا حتى تنتهي، أو أخلِ بعض المساحة.
whoever-searches-this-device = من يفتّش هذا الجهاز
finds-the-files-that-you-saved = يجد الملفات التي حفظتها وسجل متصفحك. يحتفظ السجل بكل رابط فتحته مع مفتاحه، وقد يزامنه المتصفح مع حسابك. لإبقاء المفتاح خارجه، استخدم تبويبًا خاصًا أو ألصق المفتاح في هذه الصفحة. الجزء الذي يلي # في الرابط لا يُرسل إلى أي خادم.
this-page-stores-your-guards = تخزّن هذه الصفحة خوادم الحراسة والمسار والجسور ووقت آخر زيارة لك، ولا تخزّن أي مفاتيح.
with-a-passphrase-this-file = مع عبارة مرور، يخزّن هذا الملف خوادم الحراسة والجسور ووقت آخر زيارة لك.
it-stores-follows-and-unfinished = لا تُخزَّن القنوات وعمليات الحفظ غير المكتملة إلا بطلبك، وبعبارة مرور.
erase-that = محو ذلك
can-you-trust-this-copy = هل يمكنك الوثوق بهذه النسخة؟
whoever-serves-this-site-sees = من يستضيف هذا الموقع يرى أنك زرته. ويستطيع أيضًا تعديله لك وحدك، فيعرف كل ما تقرأ. لا تستطيع أي صفحة أن تتحقق من نفسها.
no-website-can-alter = لا يستطيع أي موقع تعديل هذا الملف. لكن من أعطاك إياه كان يستطيع، فتحقق من توقيعه كما يشرح دليل القرّاء.
page-did-not-load = لم يُحمَّل القارئ. تحقق من اتصالك وأعد تحميل الصفحة.

## language.js

untranslated = بالإنجليزية: { $text }

## transfers.js

comma = { "، " }
between-facts = { " | " }
keep-this-key-somewhere-safe = احتفظ بهذا المفتاح في مكان آمن.
it-is-not-stored = إنه غير مخزَّن، ولا يستطيع أحد إنشاءه من جديد.
until-you-copy-post = إلى أن تنسخه أو ترسله إلى قناة أو تمسحه، يستطيع من يملك هذا الحاسوب والملف دون تغيير أن ينشئه من جديد.
the-client-stopped-first = توقف البرنامج أولًا، فلم يعد نسخ المفتاح يمنع من يملك هذا الحاسوب والملف دون تغيير من إنشائه من جديد. لإنهاء ذلك شغّل `lanternshelf open` واضغط «نسيان ذلك».
failed-no-file-was-saved = فشل؛ لم يُحفظ أي ملف.
failed-there-is-no-key = فشل؛ لا يوجد مفتاح.
failed-the-post = فشل؛ لم يتأكد إرسال المنشور.
cancel-this-save = هل تلغي هذا الحفظ؟
cancel-the-save = إلغاء الحفظ
cancel-this-publish = هل تلغي هذا النشر؟
cancel-the-publish = إلغاء النشر
cancel-this-post = هل تلغي هذا المنشور؟
cancel-the-post = إلغاء المنشور
your-downloads = تنزيلاتك
transfer-about = { $name } في { $place }، { $date }
the-fetched-so-far = سيُحذف ما جُلب حتى الآن ({ $done })، مع كل ما بقي منه من تشغيل سابق.
it-will-have-no-key = لن يكون له مفتاح، فلن يستطيع أحد قراءة ما رُفع.
post-may-still-appear = إن كان قد وصل إلى الخوادم فسيظهر رغم ذلك.
go-on-with-it = الاستمرار
without-a-copy = من دون نسخة منه لا يستطيع أحد الحصول على الملف.
forget-this-key = هل تنسى هذا المفتاح؟
forget-the-key = نسيان المفتاح
keep-it = الإبقاء عليه
from-place = من { $place }
to-place = إلى { $place }
transfer-news = { $name }: { $news }
review-again = إعادة المراجعة
resume = استئناف
resume-now = استئناف الآن
download-it-again = تنزيله مجددًا
go-on-in-this-tab = المتابعة في هذا التبويب
pause = إيقاف مؤقت
save-elsewhere = الحفظ في مكان آخر
clear = مسح
post-to-a-feed = الإرسال إلى قناة
names-that-had = أسماء لزم تغييرها
done-of-size = { $done } من { $size }
posting-on-a-slow-lane = جارٍ الإرسال. يستغرق هذا دقيقة أو أكثر في المسار البطيء.
fetching = جارٍ الجلب: { $amount }
publishing = جارٍ النشر: { $amount }
collecting-the-servers-receipts = جارٍ جمع إيصالات الخوادم…
save-is-held = سيستمر هذا الحفظ تلقائيًا خلال دقيقة. البدء في وقت عشوائي يخفيك أفضل.
another-tab-is-saving = عملية الحفظ هذه في تبويب آخر. ستستمر هنا عند إغلاق ذلك التبويب.
save-is-waiting = لا يصل شيء، وقد وصل { $amount }. سيستمر هذا الحفظ تلقائيًا فور استجابة الشبكة.
publish-is-waiting = لا يُرسَل شيء، وقد أُرسل { $amount }. سيستمر هذا النشر تلقائيًا فور استجابة الشبكة.
paused-at = متوقف مؤقتًا عند { $amount }.
verified-and-handed = تم التحقق منه وتسليمه إلى متصفحك. ابحث عنه في التنزيلات.
posted-as-no-followers = أُرسل برقم { $number }. سيراه المتابعون في { $date }.
verified-and-saved = تم التحقق منه وحفظه.
published-every-block = تم النشر. كل كتلة موجودة على ثلاثة خوادم.
save-has-stalled = في انتظار الشبكة
time-left = المتبقي: نحو { $time }
post-became-dearer = أرسل جهاز آخر للتو منشورًا بنسخ أكثر. التكلفة: { $amount } فوق ما ذُكر.

## pdf-find.js

searched-only-readable = اقتصر البحث على ما أمكنت قراءته من الصفحات: { $searched } من { $count }.
searched-only-arrived = اقتصر البحث على ما وصل من الصفحات: { $searched } من { $count }.
find-in-this-pdf = البحث في ملف PDF هذا
find = بحث
find-the-next-match = النتيجة التالية
find-the-match-before = النتيجة السابقة
fetch-all-and-search-every = جلب الكل ({ $size }) والبحث في كل الصفحات
searching-from-page = جارٍ البحث من الصفحة { $page }…
the-search-broke-off = انقطع البحث. { $reason }
match-on-page = النتيجة { $number } من { $count }، في الصفحة { $page }.
no-match = لا نتائج.
its-lines-were-joined = وُصلت أسطرها بالتخمين، فقد لا يقول المستند ذلك.
pages-maybe-unsearched = صفحات قد يكون فيها نص لا يمكن البحث فيه، كالصور الممسوحة: { $count }.
pages-without-text = صفحات ليس فيها نص للبحث: { $count }.
this-pdf = ملف PDF هذا

## summary.js

to-publish-folder = للنشر: المجلد «{ $name }»، عدد الملفات { $count }، { $size }
to-publish-file = للنشر: «{ $name }»، { $size }
unread-unknown-format = صيغة غير معروفة
unread-data-track = مقطع بيانات
unread-too-large = كبير جدًا
unread-too-deep = متداخل بعمق مفرط
unread-too-many = تفاصيل كثيرة جدًا
unread-broke-off = انقطع الفحص
unread-not-drawn = تعذّر فحصه بحثًا عن نص مغطّى
title-and-count = { $title }: { $count }
files-say-where-they-were = تذكر الملفات أين أُنشئت. يستطيع القرّاء تحديد المكان على الخريطة.
how-to-remove-positions = يمكن تنظيف الصور والفيديو هنا. أما في ملف PDF أو غيره فأخرج الصورة وضع مكانها نسخة نظيفة، أو احذف الموقع بأداة أخرى.
nothing-in-the-folder-fits = لا شيء في المجلد يطابق «{ $pattern }»، فلا يُستبعد به شيء.
this-is-a-new-edition = هذه طبعة جديدة من «{ $base }». ما زال المفتاح القديم يفتح الطبعة القديمة، ومن يملك المفتاحين يرى أنهما مرتبطتان.
its-search-index-adds = يضيف فهرس البحث { $size }. الملفات التي لا يشملها: { $count }.
readers-will-not-be-able = لن يتمكن القرّاء من البحث في نصه.
time-about-on-the-lane = المدة: نحو { $time } في المسار { $lane }.
these-details-could-identify = قد تكشف هذه التفاصيل هويتك أو هوية مصدر. وستُنشر كما هي.
videos-that-will-stall = مقاطع فيديو سيتقطّع تشغيلها
readers-can-open-the-keys = يستطيع القرّاء فتح المفاتيح الموجودة في هذه الملفات. تأكد أن ليس بينها مفتاح طبعة سابقة.
files-with-keys = ملفات فيها مفاتيح
files-only-partly-checked = ملفات فُحصت جزئيًا
files-not-checked = ملفات لم تُفحص
more-files-not-checked-too = ملفات أخرى لم تُفحص، أكثر من أن تُدرج: { $unlisted }
left-out = المستبعَد
files-and-folders = الملفات والمجلدات
no-check-finds-everything = لا فحص يجد كل شيء، ولا فحص يقرأ ما تقوله المستندات أو تُظهره.
publishing-cannot-be-undone-whoever = لا يمكن التراجع عن النشر. من يملك المفتاح يستطيع قراءة هذا كله، حتى الأسماء.
this-summary = هذا ملخص نسخة منظّفة حُفظت في { $path }. الأصل لم يتغيّر. { $caution }
not-cleaned-and-left-out = لم يُنظَّف واستُبعد: { $count }
text-is-covered = النص مغطّى لكنه غير محذوف. يستطيع القرّاء نسخه والبحث عنه.
media-is-hidden = هناك صورة أو صوت مخفيّ لكنه غير محذوف. يستطيع القرّاء استعادته.
in-file = في { $name }
details-in-files = { $kind }: { $values }، عدد الملفات: { $count }
hashes-for-a-court = بصمة SHA-256 لكل أصل، للمحكمة
detail-covered-text = نص مغطّى
detail-hidden-media = صورة أو صوت مخفيّ
detail-gps-position = موقع GPS
detail-place = مكان
detail-network-address = عنوان شبكي
detail-author = المؤلف
detail-last-handled-by = آخر من عدّله
detail-comment-or-change-by = تعليق أو تعديل من
detail-owner = المالك
detail-sender-or-recipient = المرسل أو المستلم
detail-person-named = شخص مذكور
detail-mail-address = عنوان بريد
detail-account = حساب
detail-folder-path = موضع مجلد
detail-organisation = المؤسسة
detail-copyright = حقوق النشر
detail-unshown-text = كلمات لا تظهر في أي صفحة
detail-serial-number = الرقم التسلسلي
detail-computer-or-printer = حاسوب أو طابعة
detail-make-or-model = الشركة أو الطراز
detail-software = البرمجيات
detail-time-zone = المنطقة الزمنية
detail-time = الوقت
detail-document-id = معرّف المستند
detail-other-text = نص آخر
unread-damaged = تالف
unread-encrypted = مشفّر
how-to-remove-covered-text = إن كان يجب أن يبقى سريًا فاحذفه بأداة تطبّق الحجب فعليًا، أو انشر صورًا للصفحات بدلًا منه. ثم افحص الملف الجديد.
how-to-remove-hidden-media = تخلو النسخة النظيفة منه. وإن لم يمكن حذفه إلا بإعادة الترميز، بيّن التنظيف الطريقة.
clean-copy-can-identify = ما زالت الصورة نفسها قادرة على كشف الكاميرا، من ضجيج مستشعرها وطريقة ترميزها. وما تُظهره وصوتها قد يكشفان مكانًا أو شخصًا.
video-will-stall = سيتقطّع الفيديو، لأن زيارة القارئ تنقل { $megabits } ميغابت في الثانية. اصنع نسخة أصغر ثم نظّفها: { $command }

## site/vault.js

kept-is-deleted = حُذف ما كان محفوظًا.
that-is-not-the-passphrase = ليست هذه عبارة المرور التي حُفظت بها قنواتك وعمليات الحفظ.
your-follows-and-saves-were = احتفظ بقنواتك وعمليات الحفظ إصدارٌ أحدث من هذه الصفحة. أعد تحميلها.

## allowance.js

this-allowance-would-stand-out = هذه الحصة ستلفت الانتباه
spend-it-anyway = إنفاقها رغم ذلك
wait = الانتظار
asking-the-stewards = جارٍ سؤال الأمناء…
the-allowance-shown = الحصة المعروضة هي آخر ما بلغ البرنامج.
your-allowance = حصتك: { $text }.

## arriving.js

how-much-has-arrived = مقدار ما وصل
loading-size = جارٍ تحميل { $size }…

## article-files.js

picture-past-limit = لم تُعرض الصورة: صور المقالة أكثر أو أكبر من الحد
the-picture-is-not-here = لم تصل الصورة بعد
the-article-has-too-many = صور المقالة أكثر أو أكبر من الحد.
picture-failed = لم تُعرض الصورة. { $reason }
picture-damaged = لم تُعرض الصورة: إنها تالفة
style-sheets = أوراق الأنماط ({ $count })
pictures = الصور ({ $count })
fetch-both = جلب { $sheets } و{ $pictures }
fetch-files = جلب { $files }
in-brackets = ({ $text })
outside-picture-not-fetched = صورة خارجية لم تُجلب: { $address }
picture-not-included = الصورة غير مرفقة: { $name }
picture-of-other-kind = لم تُعرض الصورة: { $name } ليس من نوع PNG أو JPEG أو GIF أو WebP بحجم لا يتجاوز 20 ميغابايت
unnamed-picture-of-other-kind = لم تُعرض الصورة: ليست من نوع PNG أو JPEG أو GIF أو WebP بحجم لا يتجاوز 20 ميغابايت

## article-links.js

lanternshelf-does-not-open = لا يفتحه Lanternshelf. قد تكشف زيارته لذلك الموقع، ولمن يراقب اتصالك، من أنت وأنك قرأت هذه المقالة. إن احتجت إليه فاستخدم متصفح Tor، ولا تفعل ذلك فورًا.
you-are-asked-because = نسألك لأن أنماط هذه المقالة قد تخفي أزرارها أو تموّهها.
back-to-the-article = العودة إلى المقالة
is-not-included = ({ $name } غير مرفق)
the-article-has-no-such = لا يوجد هذا الموضع في المقالة.
outside-link = (رابط خارجي: { $address })
this-link-leads-outside-lanternshelf = هذا الرابط يؤدي إلى خارج Lanternshelf
copy-the-address = نسخ العنوان
copied-the-address = نُسخ العنوان.
the-browser-did-not-let = لم يسمح المتصفح للصفحة بالنسخ.
open = فتح
key-ending = المفتاح { $ending }
open-the-key = هل تفتح المفتاح { $ending }؟
looking = جارٍ البحث…
feed-fingerprint = القناة { $fingerprint }
following = تتابعها
follow-the-feed = هل تتابع القناة { $fingerprint }؟

## article.js

the-article-in-the-frame = المقالة التي في الإطار من الناشر. وهي لا تشغّل شيئًا ولا تتصل بأحد.
this-is-what-readers = هذا ما سيراه القرّاء. وسيحصلون أيضًا على المصدر كاملًا، بما فيه من تعليقات ونص مخفي.
it-has-styles = لها أنماط خاصة قد تخفي نصًا وتقلّد الأزرار. الخطوط والصور التي تذكرها هذه الأنماط لا تُعرض.
they-hide-some = وهي تخفي بعض نص هذه المقالة. النص موجود في الملف المحفوظ.
scripts-controls-embedded-content = لا يشمل هذا العرض النصوص البرمجية وعناصر التحكم والمحتوى المضمّن والملاحظات الموجهة إلى البرامج. وهي موجودة في الملف المحفوظ.
formula-left-out = (حُذفت معادلة هنا. وهي موجودة في الملف المحفوظ.)
control-left-out = (حُذف حقل أو زر هنا. وهو موجود في الملف المحفوظ.)
drawing-left-out = (حُذف رسم أو إطار هنا. وهو موجود في الملف المحفوظ.)
the-article = المقالة
this-article = هذه المقالة ليست بترميز UTF-8 ولا بالترميز الذي تذكره، ولذلك بعض الأحرف خاطئة.
some-of-this-articles-style = بعض أوراق أنماط هذه المقالة غير موجودة. ومن دونها قد تلتصق الأرقام أو تفقد إشاراتها.
missing-from-preview = عدد الروابط والصور التي تشير إلى ملفات لن تصل إلى القرّاء: { $count }. انشر مجلدًا يضمها كلها، واجعل اسم المقالة index.md أو index.html.

## bridges.js

whoever-watches-your-connection-will-see = من يراقب اتصالك سيرى أنك تتصل بخوادم Lanternshelf العامة.
bridges-set = عدد الجسور المضبوطة: { $count }.
no-bridge-is-set = لم يُضبط أي جسر.
connect-without-bridges = هل تتصل دون جسور؟
connect-directly = الاتصال مباشرة
keep-the-bridges = إبقاء الجسور

## documents.js

some-of-this-file = قد يكون بعض هذا الملف ناقصًا هنا: فهو تالف أو طويل جدًا أو بترميز لا يذكره، أو فيه أجزاء لا يمكن قراءتها مثل الصور الممسوحة والملفات الداخلية. الملف المحفوظ يحويه كاملًا.
this-is-only-the-start = هذه البداية فقط.
this-is-the-documents-text = هذا نص المستند دون تنسيقه وصوره.
fetch-all = جلب الكل ({ $size })
attachments = المرفقات: { $count }
messages = الرسائل: { $count }
save = حفظ
show-more-of-the-other = عرض المزيد من الباقي ({ $count })

## feeds.js

a-new-feed = قناة جديدة
count-is-new = جديد
changed-an-entry = غيّرت منشورًا
closed = مغلقة
all-stories = كل التقارير
new-view = الجديد
feed-forked = { $feed } غيّرت منشورًا أو أسقطته. ربما سُرق ملفها السري.
feed-unconfirmed = { $feed } قد يكون فيها تقارير أحدث لا تمرّرها الخوادم التي تصل إليها عبرها.
feed-incomplete = { $feed } فيها منشورات لا يمكن قراءتها الآن. وقد تكون تصحيحًا لما هو معروض.
the-networks-front-page = الصفحة الأولى للشبكة
fingerprint = البصمة { $fingerprint }
compare-the-fingerprint = تتابع قناة أخرى اسمها يشبه هذا الاسم. يستطيع أي شخص اتخاذ أي اسم، فقارن البصمة بالبصمة التي يعلنها المصدر نفسه.
this-feed = هذه القناة
its-owner-has-closed = أغلق المالك هذه القناة، فلن يصل منها المزيد.
not-checked-while-offline = لا تُفحص دون اتصال
looking-for-its-newest-stories = جارٍ البحث عن أحدث تقاريرها…
nothing-has-come-yet = لم يصل شيء بعد
not-found = لم يُعثر عليها: ليس فيها منشور بعد، أو هي في شبكة أخرى
it-has-no-entries = ليس فيها منشورات

## field.js

go-faster-for-one-hour = تسريع لمدة ساعة
go-faster-for-four-hours = تسريع لمدة أربع ساعات
ask-faster-for-one-hour = هل تريد التسريع لمدة ساعة؟
ask-faster-for-four-hours = هل تريد التسريع لمدة أربع ساعات؟
faster-lane-is-seen = من يراقب اتصالك سيرى أنك اخترت المسار الأسرع، كما يفعل من يجلب أو ينشر شيئًا كبيرًا. ولن يرى لأي غرض ولا متى تنتهي.
it-does-not-stop-when = لا يتوقف عند وصول ملفك، لأن ذلك يكشف حجم الملف. إيقاف البرنامج ينهيه مبكرًا ويكشف الشيء نفسه.
this-would-then-take-about = المدة حينئذ: نحو { $time }. المتبقي على بدء المسار الأسرع: نحو { $wait }، وهو يحتاج إلى 5 ميغابت في الثانية.
it-uses-of-data-whether = يستهلك { $size } من البيانات، سواء جلبت شيئًا أم لا.
go-faster = تسريع
not-now = ليس الآن
at-your-speed-this-takes = المدة بسرعتك: نحو { $time }.
the-faster-lane-begins = المتبقي على بدء المسار الأسرع: نحو { $time }.
the-faster-lane-lasts = المتبقي من المسار الأسرع: نحو { $time }.
then-play-or-save-it = لا يُجلب شيء حتى تشغّله أو تحفظه.
the-save-begins-at-once = يبدأ الحفظ فورًا.
this-ends-the-faster-lane = هذا ينهي المسار الأسرع. إن كان قد بدأ فسيرى من يراقب اتصالك أنه انتهى مبكرًا، ويمكنه تخمين حجم ملفك.
the-faster-lane-uses = من الآن حتى نهايته يستهلك المسار الأسرع { $size }.

## following.js

following-its-stories-will-arrive = أنت تتابعها الآن. ستصل تقاريرها تلقائيًا.
following-feeds-their-stories = عدد القنوات التي تابعتها: { $count }. ستصل تقاريرها تلقائيًا.

## format.js

just-now = الآن

## http.js

client-has-stopped = توقف البرنامج. شغّل `lanternshelf open` لبدئه من جديد.
that-text-is-too-long = هذا النص طويل جدًا. ألصق الجزء الذي فيه المفتاح فقط.
the-client-did-not-understand = لم يفهم البرنامج الطلب. شغّل `lanternshelf open` مجددًا.
the-fetch-failed-part = فشل الجلب قبل أن يكتمل.
the-articles-frame-did = لم يُحمَّل إطار المقالة. أعد المحاولة.

## item.js

looking-for-the-linked-file = جارٍ البحث عن ملف الرابط…
at-most = { $amount } على الأكثر
save-the-whole-folder = حفظ المجلد كله
time-to-save-it = مدة الحفظ
expected-wait = الانتظار المتوقع
posted-by = نشرته { $feed } { $fingerprint } برقم { $number } في { $date }: { $title }
no-feed-that-you-follow = لا تذكر هذا المفتاحَ أيُّ قناة تتابعها، فلا شيء هنا يبيّن من نشره.
cannot-tell-while-locked = قنواتك مقفلة، فلا تستطيع هذه الصفحة أن تعرف هل تذكر إحداها هذا المفتاح أو صحّحته. افتح قفلها لترى ذلك.
none-it-has-arrived = لا انتظار: لقد وصل
about-time = نحو { $time }
untitled = بلا عنوان
saving-see-transfers-below = جارٍ حفظ { $name }. انظر «عمليات النقل» في الأسفل.
downloads-are-running = عدد التنزيلات الجارية في المتصفح { $count }، والمزيد سيجمّد هذه الصفحة. استخدم «حفظ» أو انتظر انتهاء أحدها.
error-too-many-streams = ملفات كثيرة جدًا في طريقها إلى المتصفح. استخدم «حفظ» أو أغلق تبويبًا.

## keeping.js

keep-follows-and-stories-they = الاحتفاظ بالقنوات والتقارير: تُنسى عند توقف البرنامج
unlock-your-kept-follows = فتح قفل القنوات والتقارير المحتفَظ بها
follows-are-kept = يُحتفظ بالقنوات، وبالتقارير التي عليها علامة «محتفَظ به»
keep-them = الاحتفاظ بها
unlock = فتح القفل
change-the-size = تغيير الحجم
the-two-passphrases-differ-type = عبارتا المرور مختلفتان. اكتبهما من جديد.
the-feeds-on-this-page = تبقى قنوات هذه الصفحة حتى يتوقف البرنامج. وما بقي مقفلًا منها يضيع نهائيًا.
delete-the-kept-follows = هل تحذف القنوات والتقارير المحتفَظ بها؟
delete-them = حذفها
the-disk-has-room = لا يتسع القرص إلا لـ { $size } من ذلك.
stories-have = مساحة التقارير { $size }.
changing-that-takes-the-passphrase = تغيير ذلك يتطلب عبارة المرور.

## key.js

copy-the-key = نسخ المفتاح
the-key-as-a-qr = المفتاح في رمز QR
the-address-as-a-qr = العنوان في رمز QR
copied = تم النسخ
press-ctrl-c-to-copy = اضغط Ctrl+C للنسخ
of-name = لـ { $name }

## links.js

the-link-holds-the-key = يحوي الرابط المفتاح، ولذلك يفتح المادة المنشورة كلها.
the-link-to-this-file = رابط هذا الملف
copy-it = نسخ
copied-notice = تم النسخ.

## listing.js

search-for-words = ابحث عن كلمات، أو عن عبارة بين علامتي تنصيص
find-a-file = ابحث عن ملف باسمه. النص غير مفهرس
searching = جارٍ البحث…
fetching-the-list-of-files = جارٍ جلب قائمة الملفات…
only-and-its-folders-were = اقتصر البحث على «{ $folder }» ومجلداته، ولم يشمل المادة كلها.
names-inside-zips-and-mail = لم يشمل البحث الأسماء داخل ملفات zip والبريد.
this-folder-is-empty = هذا المجلد فارغ
items = العناصر: { $count }
items-showing = العناصر: { $total }، المعروض: { $count }
files-with-name = الملفات التي في اسمها ذلك: { $count }
the-first-files = أول الملفات التي في اسمها ذلك: { $count }
files-in-first-names = الملفات: { $count }، من الأسماء المفحوصة: { $next } من { $entries }
stop = إيقاف
find-more = البحث عن المزيد
show-more = عرض المزيد
folder = مجلد

## locked.js

not-connected = غير متصل

## lookup.js

key-ending-in = المفتاح { $number }، وينتهي بـ { $ending }
key-number = المفتاح { $number }
more-keys-damaged = مفاتيح أخرى تالفة أو مبتورة: { $count }.
keys-damaged = مفاتيح تالفة أو مبتورة: { $count }.
the-message-holds-keys-choose = عدد المفاتيح في الرسالة: { $count }. اختر أحدها.

## pdf-text.js

comments-form-entries-and-attachments = التعليقات وقيم النماذج والمرفقات

## pdf.js

pdf-keys = المفاتيح: ← و→ أو P وN للتقليب، Home وEnd للقفز، + و− للتكبير والتصغير، 0 للملاءمة، / للبحث.
this-pages-number = لم يُتحقق من رقم هذه الصفحة. في قليل من ملفات PDF المعدّلة يكون الرقم خاطئًا وتُتخطى صفحة.
the-page = الصفحة
fetching-page = جارٍ جلب الصفحة { $page }…
fetching-the-page = جارٍ جلب الصفحة…
so-far = { $done } من { $total } حتى الآن
page-its-text-follows = الصفحة { $page }. يليها نصها.
of-pages = من { $count }
page-of = { $page } من { $count }
this-page-has-no-text = ليس في هذه الصفحة نص يمكن قراءته.
page-incomplete = الصفحة { $page }: تعذّر رسم جزء منها كما أراده مؤلفها، فقد يكون شيء ما ناقصًا.
its-comments-and-form-entries = تعليقاتها وقيم نماذجها مدرجة تحتها.
page-number-of = الصفحة { $page } من { $count }
next = التالي
next-page = الصفحة التالية
previous = السابق
previous-page = الصفحة السابقة
page = الصفحة
check-by-fetching-more = التحقق بجلب المزيد
the-text-of-this-page = نص هذه الصفحة

## picker.js

save-files-in = حفظ الملفات في
that-is-a-file-choose = هذا ملف. اختر مجلدًا.
and-more-type-a-path = وغيرها ({ $more }). اكتب موضعها للوصول إليها.

## player.js

only-sound-is-played = يُشغَّل الصوت فقط. إن كان في الملف صورة فهذا المتصفح لا يستطيع فك ترميزها: احفظ الملف وافتحه في مشغّل.
no-sound-is-played = لا يُشغَّل صوت. إن كان في الملف صوت فهذا المتصفح لا يستطيع فك ترميزه: احفظ الملف وافتحه في مشغّل.
its-length-is-a-guess = لا يذكر هذا الملف مدته، لذا فالمدة تقديرية. القفز إلى الأمام ينتظر وصول كل ما قبله.
its-sound-is-not-played-here = لا يمكن تشغيل صوته أثناء وصوله. احفظ الملف وافتحه في مشغّل.
the-start-is-not-played = قُصّ هذا الفيلم، ولا يمكن تشغيل بدايته ({ $time }) هنا. احفظ الملف وافتحه في مشغّل.
this-browser-would-show-cuts = حُرّر هذا الملف، وهذا المتصفح سيشغّل ما قُصّ منه. احفظ الملف وافتحه في مشغّل.
this-cannot-be-played-any = لا يمكن مواصلة التشغيل: الملف تالف هنا، أو هذا المتصفح لا يستطيع فك ترميزه. احفظه وافتحه في مشغّل.
this-cannot-be-shown-here = لا يمكن عرضه هنا: فشل الجلب، أو المتصفح لا يعرف هذه الصيغة. جرّب «حفظ».
nothing-is-arriving-this-goes = لا يصل شيء. سيستمر هذا تلقائيًا فور استجابة الشبكة.
not-the-kind-it-says = لا يمكن عرضه هنا: نوع الملف لا يطابق اسمه.

## post-form.js

this-corrects-no-change = هذا تصحيح للمنشور رقم { $number }، «{ $title }». غيّر العنوان أو المفتاح أو كليهما.

## post.js

few-clients-use-the-lane = قليلون يستخدمون المسار { $lane }، والقناة تربط منشوراتها ببعضها، فمن يراقب المتصلين يمكنه أن يصل منها إليك. احتفظ بالمفتاح، وأوقف البرنامج، وأرسل المنشور لاحقًا بالأمر «{ $command }».
choose-the-feeds-secret-file = اختر الملف السري للقناة
give-the-feed-a-name = سمِّ القناة أولًا.
keep-the-feeds-secret-in = حفظ الملف السري للقناة في
post-to-name = الإرسال إلى { $name }
fingerprint-its-secret = البصمة { $fingerprint }. سرّها في { $file }. من يملك ذلك الملف يستطيع النشر فيها، ومن دونه لا تستطيع أنت.
give-this-to-readers = أعطِ هذا للقرّاء. يتيح لهم المتابعة ولا يتيح لهم النشر.
reading-the-feed = جارٍ قراءة القناة…
no-entry-was-found = لم يُعثر على أي منشور.
some-entries = المنشورات: { $count } من { $last }. اكتب رقم أي منشور آخر.
all-entries = المنشورات: { $count }.
entry-number = رقم { $number }
entry-corrects = يصحّح رقم { $number }
entry-corrected-by = صحّحه رقم { $number }
correct = تصحيح
entry-number-and-title = رقم { $number }، { $title }
nothing-was-posted-since = لم يُرسل شيء لأن النموذج تغيّر في الأثناء. اضغط «إرسال» مجددًا.
this-client-published-the-story = هذا البرنامج نشر التقرير وظل يعمل منذ ذلك الحين. الانتظار بضع ساعات يفصل المنشور عن عملية الرفع.
it-is-safer-to-post = الإرسال لاحقًا أكثر أمانًا
go-on-anyway = المتابعة رغم ذلك
post-later = الإرسال لاحقًا
entries-may-be-missing = قد تكون المنشورات حتى رقم { $gap } ناقصة، فقد يكرر هذا أحدها أو يلغي تصحيحًا. لا تتابع إلا إن كنت تعلم أنه جديد.
part-of-the-feed-cannot = تتعذّر قراءة جزء من القناة
reading-the-feed-and-the-story = جارٍ قراءة القناة والتقرير…
nothing-posted-at-that-cost = لم يُرسل شيء. { $reason }
post-this = هل ترسل هذا المنشور؟
post-for-good = إرسال بلا رجعة
not-yet = ليس بعد
post-title-is = العنوان: «{ $title }»
post-feed-is = القناة: «{ $name }»، البصمة { $fingerprint }
post-story-is = التقرير: «{ $story }»، { $size }، عدد النسخ { $count }
it-corrects-nothing = لا يصحّح شيئًا.
corrects-unread-title = يصحّح رقم { $number } الذي تعذّرت قراءة عنوانه
corrects-title = يصحّح رقم { $number }: «{ $title }»
it-changes-the-file = إنه يغيّر الملف.
followers-will-get-in-place = سيحصل المتابعون على «{ $story }» بدلًا من ملف رقم { $number }.
it-keeps-the-file = يُبقي ملف رقم { $replaces }.
a-post-cannot-be-taken = لا يمكن سحب المنشور، بل تصحيحه فقط.

## publish.js

choose-a-file-or-folder-to-publish = اختر ملفًا أو مجلدًا لنشره
making-a-clean-copy = جارٍ إنشاء نسخة منظّفة…
checking-for-location-author = جارٍ فحص تفاصيل الموقع والمؤلف والجهاز…
step-done-of = { $doing }: { $done } من { $total }
step-done = { $doing }: { $done }
loading = جارٍ التحميل…
this-works-once-the-article = يعمل هذا بعد نشر المقالة.
readers-will-get = سيحصل القرّاء على { $name }.
hide-the-preview = إخفاء المعاينة
preview-the-article = معاينة المقالة
checking-that-nothing-has-changed = جارٍ التحقق من أن شيئًا لم يتغيّر…
nothing-was-sent-because-changed = لم يُرسل شيء لأن { $changed } تغيّر بعد إعداد الملخص. هذا ملخص جديد.
another-tab-has-made = أعدّ تبويب آخر ملخصًا يحل محل هذا. لم يُنشر شيء.
its-cost = سعره

## reader.js

connecting = جارٍ الاتصال
connected = متصل
offline = لا اتصال
network-busy = الشبكة مشغولة
per-second = { $size }/ث
todays-fast-visits-are-used = نفدت زيارات اليوم السريعة، فستصل الملفات ببطء حتى الغد.
fast-visit-then = زيارة سريعة: { $rate }/ث لمدة أقصاها { $left }، ثم { $next }/ث
fast-visit = زيارة سريعة: { $rate }/ث لمدة أقصاها { $left }

## results.js

it-has-all-the-words = (فيه كل الكلمات، لكن تعذّرت قراءته للتحقق من العبارة.)
it-matches-only-where = (يطابق فقط حيث وُصلت أسطره بالتخمين.)
files-names-were-not-searched = لم يشمل البحث أسماء الملفات: استخدم «البحث في الأسماء» لذلك.
an-older-version-made = أنشأ هذا الفهرسَ إصدارٌ أقدم، وقد تكون فاتته كلمات في أي ملف.
this-search-does-not-cover = لا يشمل هذا البحث ملفات تعذّرت فهرستها كاملة، كالصور والمستندات الممسوحة، وعددها { $count }.
every-file = كل الملفات في الفهرس.
files-found = الملفات: { $count }
files-showing = الملفات: { $total }، المعروض: { $count }
at-most-files-showing = الملفات: { $total } على الأكثر، المعروض: { $count }
found-and-unchecked = { $found }، وما تعذّر التحقق من العبارة فيه: { $count }
not-a-match-the-index = غير مطابق: يذكر الفهرس هذا الملف، لكن الكلمات ليست فيه.

## stop.js

ask-stop-the-client = هل توقف البرنامج؟
keep-it-running = إبقاؤه يعمل
this-ends-unfinished-transfers-none = ينهي هذا عمليات نقل غير مكتملة عددها { $count }. لن تُستأنف أي منها تلقائيًا، لأن البرنامج لا يحتفظ بمفاتيح ولا بأسماء ملفات.
to-finish-a-save-later = لإكمال حفظ لاحقًا، ألصق مفتاحه واحفظه من جديد. ما وصل يبقى.
to-finish-a-publish-later = لإكمال نشر لاحقًا، اختر الملف نفسه دون تغيير. لا تدفع مرتين مقابل ما رُفع.
this-breaks-downloads = يقطع هذا تنزيلات في المتصفح عددها { $count }، ولا يمكن استئنافها.
the-keys-of-what = تبقى مفاتيح ما نشرته في هذه الصفحة إلى أن تغلقها فقط.
a-post-that-is-under = المنشور الجاري إرساله قد يظهر وقد لا يظهر.
the-feeds-that-you-follow = تُنسى القنوات التي تتابعها.
commands-that-are-using = وتنتهي أيضًا الأوامر التي تستخدم البرنامج.
stop-and-lose-them = الإيقاف وفقدانها
the-latest-follows-and-stories = تعذّر حفظ أحدث القنوات والتقارير. هل توقفه رغم ذلك؟
client-stopped-by-you = توقف البرنامج ولم يعد يستهلك بيانات. شغّل `lanternshelf open` لبدئه من جديد.
the-client-is-still-running = ما زال البرنامج يعمل لأن عملية نشر انتهت للتو. انسخ مفتاحها ثم أوقفه مجددًا.

## stories.js

stories-that-were-posted-after = تقارير نُشرت بعد متابعتك قناتها ولم ترها.
this-page-has-no-record = ليس لهذه الصفحة سجل بالزيارات السابقة. تعرض هنا فقط ما نُشر منذ تابعت القناة هذه المرة.
the-feeds-that-you-keep = القنوات التي تحتفظ بها مقفلة، فلا تظهر تقاريرها هنا.
older-stories = تقارير أقدم ({ $count })
new-stories = تقارير جديدة
stories-found = التقارير التي عُثر عليها: { $count }
no-title-has-all = لا عنوان فيه كل هذه الكلمات.
looking-for-the-newest-stories = جارٍ البحث عن أحدث التقارير…
no-stories-yet-choose = لا تقارير بعد. اختر قناة لمعرفة السبب.
new-stories-cannot-be-looked = لا يمكن البحث عن تقارير جديدة حتى يتصل البرنامج.
none-has-come-but-some = لم يصل شيء، لكن قد يكون بعضها مفقودًا.
nothing-new = لا جديد.
none-is-known = لا يُعرف تقرير جديد. ابحث في «كل التقارير» عما لم تره.
its-stories-leave-this-page = ستختفي تقاريرها من هذه الصفحة. ولمتابعتها مجددًا ستحتاج إلى عنوانها.
unfollow-this-feed = هل تلغي متابعة هذه القناة؟
keep-following = مواصلة المتابعة
this-feeds-address = عنوان هذه القناة
whoever-has-the-address = كل من لديه العنوان يستطيع متابعة هذه القناة.

## story-row.js

opening-title = فتح { $title }
how-much-has-arrived-of = مقدار ما وصل من { $title }
this-story-is-not-kept = هذا التقرير غير محتفَظ به، والبرنامج شُغّل دون اتصال.
looking-for-copy-of = جارٍ البحث عن النسخة { $number } من { $count }…
looking-for-it = جارٍ البحث عنه…
waiting-for-the-network = في انتظار الشبكة…
story-is-new = جديد
story-is-read = مقروء
kept = محتفَظ به
check-the-fingerprint = تتابع قناة أخرى اسمها يشبه هذا الاسم. تحقق من البصمة.
open-title = فتح { $title }
corrects-number = يصحّح رقم { $number }
title-corrected = صُحّح العنوان
title-corrected-more-than-once = صُحّح العنوان أكثر من مرة
corrected = مصحَّح
corrected-more-than-once = صُحّح أكثر من مرة
ready = جاهز
not-here-it-needs = غير موجود هنا: يحتاج إلى الشبكة
could-not-be-fetched = تعذّر جلبه حتى الآن
fetched-when-you-open-it = يُجلب عند فتحه
arriving = جارٍ الوصول: { $share }
on-its-way = في الطريق

## story.js

corrected-by-no = صحّحه رقم { $number }:
open-the-correction = فتح التصحيح
was-same-file = كان رقم { $number } الملف نفسه، بعنوان «{ $title }».
it-replaces-no = يحل محل رقم { $number }، «{ $title }».
open-that-version = فتح تلك النسخة
the-feeds-owner-does = مالك القناة لا يتبنّى هذا المنشور. ربما نشره سارق.
the-feed-has-shown-two = عرضت القناة منشورين مختلفين بهذا الرقم. ربما سُرق ملفها السري.

## tables.js

it-has-no-sheets = ليس فيه أوراق.
sheet-number = الورقة { $number }
sheet-is-hidden = (مخفية)
sheets = الأوراق
this-sheet-is-empty = هذه الورقة فارغة.
the-table = الجدول
rows-from-to = الصفوف من { $first } إلى { $last } من أصل { $count }
rows = الصفوف: { $count }
previous-rows = الصفوف السابقة
next-rows = الصفوف التالية

## unfinished.js

keys-not-copied = عمليات نشر مكتملة لم يُنسخ مفتاحها أثناء عمل البرنامج: { $count }.
a-publish-or-post-was = بقي نشر أو منشور غير مكتمل.
the-latest-progress-was-at = كان آخر تقدّم في { $date }.
forget-all-unfinished-publishing = هل تنسى كل النشر غير المكتمل؟
forget-keys-and-unfinished = هل تنسى المفاتيح ({ $count }) وكل النشر غير المكتمل؟
forget-keys = هل تنسى المفاتيح ({ $count })؟
this-destroys-the-way = يقضي هذا على سبيل الوصول إلى المفاتيح ({ $count }). ومن دون نسخة من المفتاح لا يستطيع أحد الحصول على ملفه. لرؤية المفتاح مجددًا انشر الملف نفسه دون تغيير، وهذا لا يكلّف شيئًا.
its-key-goes-too = إن كان نشر محسوب على أنه غير مكتمل قد انتهى للتو، أو كان من إصدار أقدم من Lanternshelf، فسيضيع مفتاحه أيضًا.
whatever-allowance-was-used = يضيع ما استُهلك من الحصة، ونشر الشيء نفسه مجددًا يُدفع كاملًا.
unfinished-about = { $size } بتاريخ { $date } في { $folder }
remove-this-unfinished-save = هل تزيل هذا الحفظ غير المكتمل؟
remove-it = إزالته
remove = إزالة

## view.js

play = تشغيل
view = عرض
read = قراءة

## viewer.js

this-file-does-not-end = لا ينتهي هذا الملف كما تنتهي الصور، فقد تكون الصورة مبتورة.
to-name = إلى { $name }
fetch-failed-try-again = فشل الجلب قبل أن يكتمل. أعد المحاولة.
hide = إخفاء
show-the-source = عرض المصدر
the-picture = الصورة

## zoom.js

zoom-out = تصغير
zoom-in = تكبير
zoom = التكبير
full-size = الحجم الكامل
fit = ملاءمة

## film/outlook.js

film-will-stop = التشغيل أسرع مما يمكن أن يصل، فسيتوقف من حين لآخر. لتشغيله دون توقف احفظه، ومدة ذلك: نحو { $time }.
film-needs-pause = التشغيل أسرع من الوصول. أوقفه مؤقتًا (المدة: نحو { $time }) وسيعمل بعدها حتى النهاية دون توقف.

## site/holding.js

file-was-set-aside = لم يُفتح ملف طلبته سابقًا، لأنك انتقلت إلى غيره.
open-it = فتحه
file-waits-at-the-top = ملف طلبته سابقًا ينتظر في أعلى الصفحة.

## site/keeper.js

cannot-store-now = لا يستطيع هذا المتصفح تخزين أي شيء الآن. أخلِ بعض المساحة، أو جرّب خارج التبويب الخاص.
a-page-on-plain-http = الصفحة التي تعمل عبر HTTP غير المشفّر لا تستطيع الاحتفاظ بشيء بعبارة مرور.
the-client-was-restarted-meanwhile = أُعيد تشغيل البرنامج في الأثناء. أعد المحاولة.
too-many-saves-are-kept = عمليات الحفظ المحتفَظ بها كثيرة جدًا.

## site/keeping.js

keep-follows-and-unfinished-saves = الاحتفاظ بالقنوات وعمليات الحفظ غير المكتملة بعبارة مرور
unlock-your-follows-and-unfinished = فتح قفل قنواتك وعمليات الحفظ غير المكتملة
vault-is-kept = قنواتك وعمليات الحفظ غير المكتملة محتفَظ بها
vault-is-made = أصبحت قنواتك وعمليات الحفظ غير المكتملة محتفَظًا بها.
vault-is-unlocked = فُتح قفل قنواتك وعمليات الحفظ غير المكتملة.
what-is-on-this-page = تنتهي عمليات الحفظ المحتفَظ بها ويُحذف ما وصل منها. تبقى القنوات التي في هذه الصفحة إلى أن تغلقها. وكل ما لا يزال مقفلًا يضيع نهائيًا.
delete-the-kept-follows-and-saves = هل تحذف القنوات وعمليات الحفظ المحتفَظ بها؟

## site/main.js

this-reader-does-not-run = لا يعمل هذا القارئ داخل صفحة أخرى. افتحه في تبويب مستقل.
loading-the-reader = جارٍ تحميل القارئ…
unfinished-saves-are-lost = تضيع عمليات الحفظ غير المكتملة.
tab-stopped-by-you = توقف البرنامج ولم يعد يستهلك بيانات. أعد تحميل الصفحة للمتابعة.
this-stops-the-client = يوقف هذا البرنامجَ في كل التبويبات. ستحصل زيارتك القادمة على خوادم حراسة جديدة، ولن يكون فيها جسور ولا قنوات ولا عمليات حفظ غير مكتملة. وهو لا يمسح سجل المتصفح ولا تنزيلاته.
erase-what-this-page = هل تمحو ما خزّنته هذه الصفحة؟
erase-it = محوه
the-reader-did-not-load = لم يُحمَّل القارئ. { $reason } تحقق من اتصالك وأعد تحميل الصفحة.

## site/save-list.js

error-finished-first = انتهى قبل أن يمكن إلغاؤه.

## site/saves.js

no-room-for-file = لا مساحة في المتصفح لهذا الملف. أخلِ بعض المساحة، أو جرّب خارج التبويب الخاص.

## site/settings.js

connect-without-your-passphrase = هل تتصل دون عبارة المرور؟
enter-it = إدخالها
it-keeps-your-guards = بها تُحفظ خوادم الحراسة وجسورك. ومن دونها سيرى من يراقب اتصالك أنك تتصل بخوادم Lanternshelf العامة.
this-browser-has-no-bridges = ليس في هذا المتصفح جسور بعبارة المرور هذه. وما لم تلصق جسورًا فسيرى من يراقب اتصالك أنك تتصل بخوادم Lanternshelf العامة.
cost-of-a-choice = يستهلك حتى { $visit } في أول عشر دقائق، إضافة إلى { $hourly } في الساعة.
a-photo-takes-about = مدة جلب صورة: نحو { $time }.
as-last-time-the-lane = كالمرة السابقة: المسار { $lane }
hourly-cost = { $hourly } في الساعة.
hourly-and-visit-cost = { $hourly } في الساعة، إضافة إلى ما يصل إلى { $visit } في عشر دقائق.
ask-connect-anew = هل تتصل من جديد؟
connect-anew = الاتصال من جديد
erased = مُحي ما خزّنته هذه الصفحة. لإزالة آثاره من القرص، امسح أيضًا بيانات هذا الموقع من إعدادات المتصفح. أعد تحميل الصفحة للمتابعة.
erasing-refused = رفض المتصفح محوه. أغلق أي تبويبات أخرى لهذه الصفحة، وامسح بيانات هذا الموقع من إعدادات المتصفح. أعد تحميل الصفحة للمتابعة.
erased-in-another-tab = مُحي ما خزّنته هذه الصفحة في تبويب آخر، فتوقف هذا التبويب. أعد تحميل الصفحة للمتابعة.
bridges-set-in-another-tab = ضبطت جسورًا في تبويب آخر، فتوقف هذا التبويب وتوقفت عمليات الحفظ فيه. أعد تحميل الصفحة للمتابعة.

## site/transport.js

tab-crashed = توقف البرنامج بسبب عطل في { $place }. أعد تحميل الصفحة.
too-large-to-play = لا يستطيع هذا المتصفح تشغيل هذا الملف أثناء وصوله، وهو أكبر من أن يُجلب كاملًا أولًا. احفظه وافتحه في مشغّل.
article = مقالة

## js/launch.js

the-browser-has-too-little = ذاكرة المتصفح لا تكفي. أغلق التبويبات الأخرى وأعد المحاولة.

## marks.js

mark-picture = صورة
mark-background-picture = صورة خلفية
mark-picture-or-object = صورة أو كائن
mark-video = فيديو
mark-sound = صوت
mark-recording = تسجيل
mark-object = كائن
mark-shape = شكل
mark-shapes-on-some-slides = أشكال في بعض الشرائح
mark-drawing = رسم
mark-diagram = مخطط
mark-control = عنصر تحكم
mark-unknown-element = عنصر غير معروف
mark-link = رابط
mark-merged-with = مدمجة مع
mark-merged-above = مدمجة مع الخلية التي فوقها
mark-merged-before = مدمجة مع الخلية السابقة
mark-unknown-symbol = رمز مجهول
mark-unknown-number = رقم مجهول
mark-hidden-row = صف مخفي
mark-hidden-column = عمود مخفي
mark-hidden-by-its-format = مخفي بتنسيقه
mark-deleted = محذوف
mark-inserted = مُدرج
mark-hidden = مخفي
mark-struck-out = مشطوب
mark-hidden-by-its-colour = مخفي بلونه
mark-in-white = بالأبيض
mark-not-filled-in = لم يُملأ
mark-lines-joined-by-a-guess = أسطر وُصلت بالتخمين
mark-footnote = حاشية
mark-endnote = تعليق ختامي
mark-note = ملاحظة
mark-marked-note = ملاحظة بعلامة
mark-speakers-note = ملاحظة المتحدث
mark-comment = تعليق
mark-text-box = مربع نص
mark-header = رأس الصفحة
mark-footer = تذييل الصفحة
mark-header-or-footer = رأس أو تذييل
mark-reading = نطق
mark-copy = نسخة
mark-inner-file = ملف مضمَّن
mark-slide = شريحة
mark-chart-not-shown = رسم بياني، غير معروض
mark-object-not-shown = كائن، غير معروض
mark-numbers-not-shown = بعض أرقام القوائم، غير معروضة
mark-another-version = نسخة أخرى من هذه الرسالة
mark-outside-the-parts = خارج أجزاء الرسالة
header-from = من
header-sender = المرسِل
header-reply-to = الرد إلى
header-to = إلى
header-cc = نسخة
header-bcc = نسخة مخفية
header-date = التاريخ
header-subject = الموضوع
header-keywords = كلمات مفتاحية
header-comments = تعليقات
header-starts = البداية
header-resent = { $header } (إعادة إرسال)
label-text-box = مربع نص
label-header-or-footer = رأس أو تذييل
label-attached = مرفق، في الملف المحفوظ فقط
label-comment-on = تعليق على { $cell }
label-at = عند { $cell }

## review-words.js

doing-listing = إعداد القائمة
doing-reading = القراءة
doing-comparing = المقارنة
doing-looking-for-secrets = البحث عن أسرار
doing-looking-for-old-keys = البحث عن مفاتيح قديمة
doing-indexing = الفهرسة
doing-sorting-the-index = ترتيب الفهرس
doing-pricing = حساب التكلفة
doing-checking = الفحص
skipped-excluded = مستبعد
skipped-hidden = مخفي
skipped-symbolic-link = رابط رمزي
skipped-device = أنبوب أو مقبس أو جهاز
skipped-home = المجلد الرئيسي لبرنامج، مع أسراره

## reading/src/refusal.rs

error-key-does-not-open = المفتاح تالف: لا يفتح البيانات التي يشير إليها. اطلب المفتاح مجددًا.
error-file-newer = يحتاج هذا الملف إلى إصدار أحدث من Lanternshelf. حدّث البرنامج.
error-file-malformed = لا يطابق الملف قيم التحقق الخاصة به. اطلب من ناشره أن ينشره من جديد.
error-offline = لا اتصال: لم يستجب أي خادم منذ 60 ثانية. تحقق من اتصالك وأعد المحاولة.
error-busy = الشبكة مشغولة: لم ترسل شيئًا مفيدًا منذ 60 ثانية. حاول لاحقًا.
error-not-found = لم يُعثر على الملف في هذه الشبكة. تأكد أنه نُشر فيها، أو حاول لاحقًا.
error-unreachable = الشبكة لا تستجيب: لم يمكن الوصول إلى عدد كافٍ من خوادم الملف. حاول لاحقًا.
error-key-is-for-a-file = هذا مفتاح ملف واحد، لا مجلد.
error-no-such-folder = ليس في المجلد مجلد فرعي بهذا الاسم. انظر قائمة ملفاته.
error-no-base = لا يصلح أساسًا لطبعة إلا مجلد نُشر بالإصدار 0.6 أو أحدث. انشر هذا دون أساس.
error-no-key = لم يُعثر على مفتاح: يبدأ المفتاح بـ «shelf1». ألصق المفتاح كاملًا.
error-key-damaged = المفتاح تالف: فيه حرف خاطئ أو ناقص أو زائد. انسخ المفتاح مجددًا وألصقه وحده.
error-key-newer = أُنشئ المفتاح بإصدار أحدث من Lanternshelf. حدّث البرنامج.
error-several-keys = في النص أكثر من مفتاح. ألصق مفتاحًا واحدًا كل مرة.
error-link-damaged = الموضع الذي يلي المفتاح تالف أو مبتور. انسخ الرابط مجددًا حتى قوسه الأخير.
error-several-links = في النص روابط لعدة ملفات. ألصق مفتاحًا أو رابطًا واحدًا كل مرة.
error-no-address = لم يُعثر على عنوان: يبدأ عنوان القناة بـ «shelffeed1». ألصقه كاملًا.
error-address-damaged = العنوان تالف: فيه حرف خاطئ أو ناقص أو زائد. انسخه مجددًا.
error-address-newer = أُنشئ العنوان بإصدار أحدث من Lanternshelf. حدّث البرنامج.
error-several-addresses = في النص أكثر من عنوان. ألصق عنوانًا واحدًا كل مرة.
error-too-many-follows = يستطيع البرنامج متابعة 256 قناة. ألغِ متابعة إحداها أولًا.
error-no-bridge-line = لا يمكن استخدام هذا النص: ليس فيه سطر جسر. يبدأ سطر الجسر بـ lanternshelf-bridge-1.
error-too-many-bridges = لا يمكن استخدام هذا النص: فيه أكثر من 64 سطر جسر. ثلاثة تكفي.
error-bridges-lead-nowhere = لا يؤدي أي من هذه الجسور إلى خادم حراسة في ملف الشبكة لديك. احصل على جسور أخرى أو على ملف شبكة أحدث.
error-no-faster = مسار هذا البرنامج لا يقل سرعة عن field.
error-not-connected = البرنامج غير متصل. أعد المحاولة حين يتصل.
error-hold-has-begun = بدأ المسار الأسرع، وإنهاؤه مبكرًا يكشف متى انتهيت. لإنهائه رغم ذلك أوقف البرنامج.
error-not-a-file = هذا مجلد، لا ملف.
error-not-a-folder = هذا ملف، وليس مجلدًا ولا zip.
error-no-zip = هذا ليس ملف zip، أو نهايته مفقودة.
error-zip-cut = ملف zip مبتور أو موصول بآخر: فيه ملفات لا تذكرها نهايته. احفظه كاملًا.
error-zip-damaged = ملف zip تالف أو مبتور، أو هو جزء من zip مقسّم.
error-zip-overlaps = رُفض ملف zip: ملفاته متداخلة كما في قنبلة zip.
error-zip-too-large = في ملف zip أكثر من 500,000 عنصر أو أكثر من 64 ميبيبايت من الأسماء. احفظه كاملًا.
error-zip-too-deep = هذا داخل أكثر من 4 ملفات zip. احفظ أعمقها كاملًا.
error-no-index = ليس لهذه المادة فهرس بحث. الفهرس موجود فقط في المجلدات المنشورة بالإصدار 0.6 أو أحدث.
error-too-many-unchecked = تعذّرت قراءة أكثر من 1000 ملف للتحقق من هذه العبارة. ابحث عن كلماتها.
error-query-empty = اكتب كلمة أو رقمًا للبحث. الرموز وعلامات الترقيم لا يُبحث عنها.
error-query-too-long = الحد الأقصى للبحث 64 كلمة و1000 بايت.
error-query-wildcard = الرموز * و? و~ غير مدعومة، لأن البحث يجد الكلمات الكاملة فقط. اكتب كل تهجئة، مثل: Orlov OR Orlova
error-query-exclusion = لا يمكن استبعاد كلمات من البحث بـ NOT أو بعلامة الطرح. للبحث عنها كما هي استخدم علامتي التنصيص.
error-query-nearness = البحث عن كلمات متقاربة غير مدعوم. اكتب الكلمات وحدها، أو عبارة بين علامتي تنصيص.
error-query-brackets = الأقواس غير مدعومة. تربط OR الكلمات أو العبارات المجاورة لها، مثل: bribe Orlov OR Berg
error-index-malformed = نُشر فهرس البحث تالفًا.
error-index-newer = يحتاج فهرس البحث إلى إصدار أحدث من Lanternshelf.
error-words-too-common = هذه الكلمات موجودة في ملفات أكثر من أن يُبحث عنها معًا. احذف بعضها.
error-unknown-kind = لا يمكن عرض هذا النوع من الملفات هنا. احفظه وافتحه والإنترنت مفصول.
error-document-damaged = لا يمكن عرضه: إنه تالف، أو يحتاج إلى كلمة مرور، أو لا يطابق اسمه.
error-document-too-much = لا يمكن عرضه: إنه كبير أو معقد جدًا. احفظه وافتحه والإنترنت مفصول.
error-no-such-attachment = ليس في الرسالة هذا المرفق.
error-no-document-worker = لا يمكن عرض المستندات بأمان على هذا الحاسوب. أعد تشغيل البرنامج.
error-article-too-long = هذا أطول من أن يُعرض كمقالة: الحد 4 ميغابايت.
error-article-too-deep = لا يمكن عرضه كمقالة: فيه أكثر من 100 مستوى من التداخل.
error-article-parts = لا يمكن عرضه كمقالة: فيه أكثر من 200,000 جزء.
error-article-links = لا يمكن عرضه كمقالة: فيه أكثر من 5,000 رابط وصورة.
error-article-cells = لا يمكن عرضه كمقالة: في جداوله أكثر من مليون خلية.
error-article-too-complex = هذا أعقد من أن يُعرض كمقالة.
error-no-article-worker = لا يمكن عرض المقالات بأمان على هذا الحاسوب. أعد تشغيل البرنامج.
error-pdf-damaged = لا يمكن عرضه هنا: إنه تالف أو ليس ملف PDF.
error-pdf-locked = يحتاج ملف PDF هذا إلى كلمة مرور. احفظه وافتحه في برنامج آخر والإنترنت مفصول.
error-no-such-page = ليس في ملف PDF هذه الصفحة.
error-page-too-much = هذه الصفحة أكبر أو أعقد من أن تُعرض هنا. جرّب صفحة أخرى أو احفظ الملف.
error-pdf-not-arrived = لم يصل هذا الجزء من ملف PDF بعد.
error-no-pdf-worker = لا يمكن عرض ملفات PDF بأمان على هذا الحاسوب. أعد تشغيل البرنامج أو احفظ الملف.
error-bridge-damaged = لا يمكن استخدام هذا النص: سطر الجسر رقم { $number } مبتور أو معدَّل. انسخه مجددًا.
error-bridge-version = لا يمكن استخدام هذا النص: سطر الجسر رقم { $number } لإصدار آخر من Lanternshelf.
error-no-such-path = ليس في المادة ملف أو مجلد باسم «{ $name }».
error-too-large-to-read = يجب قراءة «{ $name }» كاملًا، وحجمه أكثر من 128 ميبيبايت. احفظه وافتحه في برنامج آخر.
error-zip-encrypted = يحتاج «{ $name }» إلى كلمة مرور. احفظ ملف zip كاملًا وافتحه في برنامج آخر.
error-zip-mismatch = الملف «{ $name }» تالف: لا يطابق قيمة التحقق أو الحجم في ملف zip.
error-folder-newer = أُنشئ المجلد بإصدار أحدث من Lanternshelf.
error-folder-malformed = قائمة ملفات المجلد تالفة.
error-folder-false-count = الأعداد أو الأحجام في قائمة ملفات المجلد لا تتطابق.
error-folder-bad-name = في المجلد اسم فارغ أو يزيد على 255 بايت أو قد يقود إلى خارج المجلد.
error-folder-collision = في المجلد اسمان متعارضان أو غير مرتبين.
error-folder-long-path = في المجلد مسار يزيد على 2048 بايت.
error-folder-too-large = في المجلد أكثر من 10 ملايين عنصر أو أكثر من 512 ميبيبايت من الأسماء.
error-bad-folder = يتعذّر حفظ هذا المجلد أو عرضه؛ أخبر من نشره: { $reason }
error-output = يتعذّر حفظ الملف: { $reason }.
error-zip-false-count = رُفض ملف zip: يذكر أن عدد عناصره { $said }، وهو في الواقع { $found }.
error-zip-bad-name = رُفض ملف zip: الاسم «{ $name }» فارغ أو طويل جدًا أو يقود إلى خارجه.
error-zip-duplicate = رُفض ملف zip: فيه عنصران باسم «{ $name }».
error-zip-bomb = رُفض لأنه قنبلة zip: ستصير { $packed } بايت بعد الفك { $size }.
error-zip-method = «{ $name }» مضغوط بالطريقة { $method }، ولا يمكن فكها هنا. احفظ ملف zip كاملًا وافتحه في برنامج آخر.
error-inexact-attachment = يتعذّر استخراج هذا المرفق بدقة: { $reason } احفظ الرسالة كاملة بدلًا من ذلك.
error-inexact-message = يتعذّر استخراج هذا بدقة: { $reason } احفظ صندوق البريد كاملًا بدلًا من ذلك.
error-mail-cut = الرسالة مبتورة في أثنائه.
error-mail-encoding = ترميزه تالف.
error-mail-unknown-encoding = ترميزه من نوع مجهول.
error-mail-headers = ترويساته تالفة.
error-mail-piece = ليس في الرسالة إلا جزء منه أو إشارة إلى مكانه.
error-mailbox-bounds = لا يُعرف يقينًا أين تبدأ الرسالة وأين تنتهي.
error-mailbox-quoting = لا يُعرف يقينًا هل أضاف الصندوق «>» قبل «From».

## reading/src

error-not-understood = لم يفهم البرنامج الطلب. افتح الصفحة من جديد.
error-too-large-in-zip = لا يمكن هنا استخراج ملف أكبر من 128 ميبيبايت من zip. احفظ ملف zip كاملًا.
error-no-such-file = ليس في المجلد هذا الملف.
error-item-closed = أُغلق هذا. ألصق مفتاحه مجددًا.
error-too-many-keys = هذه أكثر من 1,000 مفتاح. ألصق عددًا أقل.
error-no-article = هذه ليست مقالة.
error-no-article-file = هذه ليست صورة أو ورقة أنماط تصلح لمقالة.
error-none-followed = لم تُتابَع أي قناة. العنوان { $place } من { $count }: { $reason }
error-shorter-than-listed = المادة أقصر مما تذكره قائمة ملفاتها.
error-summary-outdated = هذا الملخص قديم. اختر الملف مجددًا.
warning-renamed = { $name } باسم { $saved }
warning-more-renamed = وغيرها: { $count }

## web/src

error-link-used = هذا الرابط استُخدم من قبل أو قديم جدًا. شغّل `lanternshelf open` للحصول على رابط جديد.
error-one-more-key = لم يُنسَ شيء، لأن مفتاحًا إضافيًا كان سيضيع الآن.
error-cannot-open = تعذّر فتح { $path }: { $reason }.
error-choose-a-folder = هذا ليس مجلدًا. اختر غيره.
error-key-can-be-made = ما زال هذا الحاسوب قادرًا على إنشاء ذلك المفتاح من جديد، لأن ملاحظاته عن النشر قيد الاستخدام أو يتعذّر حذفها. حاول لاحقًا.
error-transfers-full = قائمة عمليات النقل ممتلئة. امسح بعضها.
error-name-is-taken = ملفات كثيرة جدًا تحمل هذا الاسم. احفظ في مجلد آخر.
error-transfer-gone = عملية النقل هذه لم تعد في القائمة.
error-overtaken = نُشر هذا أو نُسي منذ توقفه، فالمتابعة تعني دفع تكلفته كلها من جديد. أعد مراجعته إن أردت ذلك.
error-kept-short-passphrase = تحتاج عبارة المرور إلى 8 أحرف أو أكثر. استخدم عدة كلمات.
error-kept-wrong-passphrase = عبارة المرور خاطئة، أو ملف القنوات المحتفَظ بها تالف.
error-kept-locked = القنوات المحتفَظ بها مقفلة. أدخل عبارة مرورها أولًا.

## src/failure.rs

error-network-file = ملف الشبكة في هذه النسخة من القارئ تالف: { $reason }.
error-no-web-address = ليس لأي خادم حراسة في هذه الشبكة عنوان ويب. استخدم جسرًا أو البرنامج المثبَّت.
error-foreign-bridges = لا يؤدي أي من هذه الجسور إلى خادم حراسة في هذه الشبكة.
error-no-bridges = لا جسور محتفَظ بها.
error-short-passphrase =
    تحتاج عبارة المرور إلى { $count ->
        [few] { $count } أحرف
       *[other] { $count } حرفًا
    } على الأقل.
error-wrong-passphrase = ليست هذه عبارة المرور التي حُفظت بها خوادم الحراسة في هذا المتصفح.
error-storage-damaged = ما احتفظ به هذا المتصفح تالف. امسح بيانات هذه الصفحة للحصول على خوادم حراسة جديدة.
error-no-storage = لا يستطيع هذا المتصفح تخزين أي شيء الآن. تابع دون عبارة مرور، وألصق جسورك إن وُجدت.

## client/src/status

warning-small-network = هذه الشبكة (عدد خوادمها { $count }) أصغر أو أكثر انغلاقًا من أن تختبئ فيها. لا تعتمد عليها لإخفاء هويتك.
warning-few-in-network = مستخدمو هذه الشبكة أقل من أن يُخفوا طلبًا عند بدء التشغيل: من يراقب خطك ويدير خادمًا قد يربط الطلب بلحظة بدئك. انتظر بضع دقائق قبل فتح أي شيء حساس.
warning-few-on-paths = من يشاركونك طرقك أقل من أن يُخفوا طلبًا عند بدء التشغيل: من يراقب خطك ويدير خادمًا قد يربط الطلب بلحظة بدئك. انتظر بضع دقائق قبل فتح أي شيء حساس.
warning-few-bridges = جسورك قليلة: تؤدي إلى أقل من ثلاثة خوادم حراسة، فقد يقطع اتصالَك حجبٌ أو عطل واحد. احصل على المزيد من متطوعين آخرين.
warning-clock = الساعة خاطئة: تاريخ هذا الجهاز يخالف تاريخ الأمناء. اضبط التاريخ والوقت؛ وإن كانا صحيحين فقائمة خوادمك قديمة، فاحصل على ملف شبكة جديد.
warning-no-bbr = لا يُسمح هنا بـ TCP BBR، فقد تفشل الاتصالات السريعة في الطرق التي تفقد حزمًا. في لينكس اضبط net.ipv4.tcp_congestion_control=bbr بواسطة sysctl.
warning-stale-pass = لا تقبل الشبكة هذا التصريح. اطلب التصريح الحالي من أحد الأمناء.
warning-nothing-has-come = لم يصل شيء منذ 60 ثانية. { $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = لا اتصال: شُغّل البرنامج دون الشبكة، فلا يمكن قراءة إلا التقارير المحتفَظ بها. للاتصال أوقفه وشغّله من جديد.
warning-no-room-for-field = لا تتسع الخوادم أو اتصالك للمسار field، فعمليات النقل أبطأ حاليًا. سيعيد البرنامج المحاولة خلال عشر دقائق.
warning-no-room-for-lane = الشبكة مشغولة: لا تتسع الخوادم لهذا المسار، والمسارات السريعة تفسح المجال للقرّاء. حاول لاحقًا أو استخدم مسارًا أبطأ.
warning-no-room = الشبكة مشغولة: لا تتسع الخوادم لمزيد من المستخدمين. حاول لاحقًا.
warning-lowered = سعة الخوادم قليلة، فيعمل البرنامج حاليًا بسرعة أقل. وسيعود إلى سرعته تلقائيًا.
warning-no-path = لا اتصال: اتصالك يعمل وخادم الحراسة يستجيب، لكن لا يستجيب أي خادم وراءه. حاول لاحقًا؛ وإن استمر ذلك فأبلغ أحد الأمناء.
warning-tab-unanswered = لا اتصال: لا يستجيب أي من خوادم الشبكة. إن كانت المواقع الأخرى تعمل فقد يكون Lanternshelf محجوبًا هنا: استخدم الجسور. وإلا فحاول لاحقًا، أو احصل على نسخة أحدث من هذه الصفحة.
warning-guards-gone = لا اتصال: خوادم الحراسة في ملف الشبكة لديك زالت أو تغيّرت، أو شيء ما يصدّ الاتصال بها. حاول لاحقًا أو احصل على ملف شبكة أحدث. الجسور أو الوكيل أو مجلد رئيسي جديد تعطي البرنامج أيضًا خوادم حراسة أخرى.
warning-other-version = لا اتصال: تعمل خوادم الشبكة بإصدار آخر من Lanternshelf لا يتفاهم معه هذا الإصدار. حاول لاحقًا إن كانت قيد الترقية، أو احصل على إصدارها.
warning-obstructed = لا اتصال: { $obstacles }
warning-no-bridge-answers = لا اتصال: لا يستجيب أي جسر. إن كان اتصالك يعمل فقد تكون محجوبة هنا، فاحصل على غيرها.
warning-proxy-unanswered = لا اتصال: لا يستجيب أي خادم حراسة عبر الوكيل. تحقق من أن الوكيل يعمل؛ وإن كان يعمل فاحصل على ملف شبكة أحدث.
warning-no-guard-answers = لا اتصال: لا يستجيب أي خادم حراسة. إن كان اتصالك يعمل فقد تكون الشبكة محجوبة هنا (استخدم الجسور أو وكيلًا مثل Tor) أو قد يكون ملف الشبكة لديك قديمًا جدًا. وإن تعطلت كل خوادم حراسة هذا البرنامج فالجسور أو الوكيل أو مجلد رئيسي جديد تعطيه غيرها.
warning-slow-line = الاتصال بطيء جدًا: يحتاج المسار { $lane } دائمًا إلى { $needs }، وهذا الاتصال يحمل أقل من ذلك، فتتعثر عمليات النقل أو تفشل. { $step }
warning-lane-needs = { $down } للتنزيل و{ $up } للرفع
warning-lane-offer = المسار { $lane } الذي يحتاج إلى { $needs }
warning-two-slower-lanes = أوقف البرنامج وشغّله في { $first }، أو في { $second }، أو استخدم اتصالًا أسرع.
warning-slower-lane = أوقف البرنامج وشغّله في { $offer }، أو استخدم اتصالًا أسرع.
warning-no-slower-lane = لا مسار يحتاج إلى أقل من ذلك، فاستخدم اتصالًا أسرع.

## net/src/obstacle.rs

warning-website-unreachable = يتعذّر الوصول إلى موقع أحد خوادم الحراسة.
warning-website-misleads = موقع أحد خوادم الحراسة يستجيب، لكنه لا يقود إلى خادمه.
warning-no-https = ليس لأحد خوادم الحراسة أو الجسور عنوان HTTPS عام.
warning-bridge-unreachable = يتعذّر الوصول إلى الجسر في { $site }.
warning-bridge-fails = يتعذّر الوصول إلى الجسر في { $site }: { $reason }.
warning-bridge-silent = الجسر في { $site } لا يستجيب.
warning-bridge-misleads = الجسر في { $site } يستجيب، لكنه لا يقود إلى خادم حراسته.
warning-no-ipv4 = ليس لهذا الحاسوب طريق إلى عناوين IPv4، لا مباشرة ولا عبر NAT64.

## web/src/notices/saving.rs

error-save-exists = { $path } موجود من قبل. انقله أو احفظ باسم آخر.
error-save-bad-name = لا يقبل هذا القرص الاسم { $path }. احفظه باسم آخر.
error-save-no-such-entry = ليس في المجلد هذا الملف أو المجلد الفرعي. انظر قائمة ملفاته.
error-save-deleted = حُذف ما وصل من { $path } أو نُقل. اجلبه مجددًا.
error-save-in-use = يجري جلب هذا إلى المكان نفسه بالفعل. انتظر ذلك أو أوقفه.
error-save-too-large = يتعذّر حفظ { $path }: لا يقبل هذا القرص ملفًا بهذا الحجم. احفظه على قرص آخر.
error-save-silent-disk = يتعذّر حفظ { $path }: قرصه لا يستجيب. أعد توصيله أو احفظ على قرص آخر.
error-save-disk-full = القرص ممتلئ: يتعذّر حفظ { $path }: { $reason }. أفرغ بعض المساحة أو احفظه على قرص آخر.
error-save-disk = يتعذّر حفظ { $path }: { $reason }. احفظه في مجلد يمكنك الكتابة فيه.
error-folder-unsaved = يتعذّر حفظ هذا المجلد؛ أخبر من نشره: { $reason }
error-zip-part-unsaved = يتعذّر حفظ هذا الجزء من ملف zip مجلدًا: { $reason } احفظ ملفاته واحدًا واحدًا.
error-kept-garbled-passphrase = ضاعت بعض حروف عبارة المرور في الطريق. اكتبها، أو أدخلها بترميز UTF-8.
error-kept-newer = احتُفظ بالقنوات بإصدار أحدث من Lanternshelf. حدّث البرنامج.
error-kept-too-large = لا تشغل التقارير المحتفَظ بها أكثر من 1 جيبيبايت.
error-kept-follows-file = يتعذّر استخدام ملف القنوات المحتفَظ بها: { $reason }.
error-kept-stories-file = يتعذّر استخدام kept-stories، ملف التقارير المحتفَظ بها: { $reason }.
error-kept-unsaved = يبقى هذا حتى يتوقف البرنامج فقط، إلا إن نجح حفظ لاحق: { $reason }.

## client/src/wallet

pass-nothing-drawn = لم يُسحب شيء لهذه الفترة
pass-left = بقي { $left } من { $total } حتى { $date }
pass-left-at-most = بقي على الأكثر { $left } من { $total } حتى { $date }
pass-coming = { $left }، وما زال { $amount } منه قيد السحب
pass-held = { $left }. وهناك { $amount } أخرى محجوزة لنشر لم يكتمل
pass-cost = التكلفة: { $due } من الحصة.
pass-cost-leaves = التكلفة: { $due } من الحصة، ويبقى { $left }.
pass-cost-paid = { $cost } دفعت محاولة سابقة الباقي، وهو { $paid }.
pass-cannot-pay = يتعذّر الدفع: { $reason }
pass-take-care = احذر: { $reason }
pass-clock-hours-ahead = ساعة هذا الحاسوب تسبق ساعة الأمناء (الفرق بالساعات: { $count }). اضبط تاريخه ووقته.
pass-clock-days-ahead = ساعة هذا الحاسوب تسبق ساعة الأمناء (الفرق بالأيام: { $count }). اضبط تاريخه ووقته.
pass-some-stands-out = { $amount } من الحصة ستلفت الانتباه: لم يوقّعها أحد الأمناء. قد يعرف خادم أن ما يُدفع بها له ناشر واحد. يسأل البرنامج مجددًا خلال عشر دقائق؛ وإن استمر هذا فأخبر أحد الأمناء.
pass-spending-stands-out = { $amount } مما سيُنفق ستلفت الانتباه: لم يوقّعها أحد الأمناء. قد يعرف خادم أن ما يُدفع بها له ناشر واحد. يسأل البرنامج مجددًا خلال عشر دقائق؛ وإن استمر هذا فأخبر أحد الأمناء.
pass-stands-out = الحصة التي يحتاجها هذا ستلفت الانتباه: لم يوقّعها أحد الأمناء. قد يعرف خادم أن ما يُدفع بها له ناشر واحد. يسأل البرنامج مجددًا خلال عشر دقائق؛ وإن استمر هذا فأخبر أحد الأمناء. أعد المحاولة حينها. ولإنفاقها رغم ذلك ابدأ من جديد ووافق على التحذير، أو أضف ‎--stand-out.
pass-needed-by-others = عمليات نشر أخرى جارية تحتاج إلى بقية الحصة.
pass-still-drawing = ما زالت حصة التصريح قيد السحب، أو تحتاجها عمليات نشر أخرى. اترك البرنامج يعمل وحاول لاحقًا.
pass-wait-or-ask = انتظر حتى تتجدد، أو اطلب من أحد الأمناء زيادتها ثم حدّثها. معرّف التصريح هو { $id }.
pass-too-little = بقي من حصة التصريح { $left }، وهذا يحتاج إلى { $cost }. { $reason }
pass-too-little-unheld = بقي من حصة التصريح { $left }، وهذا يحتاج إلى { $cost }. وذهبت { $held } أخرى إلى نشر لم يكتمل. { $reason }
pass-rest-not-granted = لم يقبل هذا التصريحَ عددٌ كافٍ من الأمناء الحاليين لتوقيع { $amount } أخرى من حصته. اسأل أحد الأمناء.
pass-not-granted = لا يمنح الأمناء هذا التصريح حصة: فهو موقوف أو لم يقبله عدد كافٍ. اسأل أحد الأمناء.
pass-rest-unanswered = لم يستجب عدد كافٍ من الأمناء لسحب { $amount } أخرى من حصة التصريح. اترك البرنامج يعمل: سيعيد المحاولة خلال عشر دقائق.
pass-unanswered = لم يستجب عدد كافٍ من الأمناء لسحب حصة التصريح. اترك البرنامج يعمل: سيعيد المحاولة خلال عشر دقائق.
pass-wrong-date = تاريخ هذا الحاسوب يسبق قوائم الأمناء بكثير، فيتعذّر سحب الحصة. اضبط التاريخ؛ وإن كان صحيحًا فالأمناء المستجيبون أقل من اللازم.
pass-unsaved = يتعذّر حفظ الحصة في المجلد الرئيسي للبرنامج، فلا يُسحب منها شيء ولا يُنفق. أفرغ مساحة على قرصه وتحقق من إمكان الكتابة فيه.
pass-spent-by-a-copy = أنفقت نسخة من هذا المجلد الرئيسي { $amount } على الأقل من حصته، كما يحدث بعد الاستعادة من نسخة احتياطية. إن لم يُستعد فأخبر أحد الأمناء.
pass-drawn-elsewhere = سحب مجلد رئيسي آخر بالتصريح نفسه { $amount } من حصته. إن لم تكن أنت فأخبر أحد الأمناء، وإن كنت أنت فاطلب تصريحًا لكل منهما.
pass-tokens-refused = تواصل الخوادم رفض رموز التصريح، فقد يكون تاريخ هذا الحاسوب أو قائمة أمنائه قديمة. تحقق من التاريخ واترك البرنامج يعمل وحاول لاحقًا.
pass-tokens-unchecked = لم يذكر أي خادم هل ما زالت رموز التصريح صالحة، فلم يُنفق المزيد. تحقق من اتصالك وحاول لاحقًا.
pass-tokens-unsaved = يتعذّر حفظ رموز التصريح في المجلد الرئيسي للبرنامج، فأفرغ مساحة هناك: { $reason }.

## web/src/notices/publishing.rs

error-ask-for-a-pass = يحتاج النشر إلى تصريح. اطلبه من أحد الأمناء.
error-bad-base = يتعذّر استخدام الطبعة السابقة: { $reason }
error-neither-file-nor-folder = هذا ليس ملفًا ولا مجلدًا. اختر غيره.
error-publish-no-pass = يحتاج النشر إلى تصريح. شغّل البرنامج مع ‎--pass FILE.
error-publish-pass-refused = رفضت الشبكة التصريح: فهو ملغى أو مجهول. اطلب تصريحًا جديدًا من أحد الأمناء.
error-publish-no-witnesses = لا يستجيب عدد كافٍ من الخوادم للتحقق من رموز التصريح. حاول لاحقًا.
error-publish-network-full = الشبكة ممتلئة: لا تتسع خوادمها لهذا. أخبر أحد الأمناء. ما رُفع دُفع ثمنه، ولا يُحتسب إلا إن نشرت الملف نفسه مجددًا.
error-publish-room-taken = الشبكة مشغولة: تكاد تمتلئ، وقد أخذت عمليات نشر أخرى ما بقي من مساحة. حاول بعد دقيقة: ما رُفع من الملف لا يُدفع ثمنه مرة أخرى.
error-publish-reclaimed = ضاع جزء مما رُفع، لأن مساحة الشبكة ضيقة أو لأنها فقدت للتو خوادم كثيرة. انشره مجددًا.
error-publish-busy = الشبكة مشغولة: لم تستقبل شيئًا منذ 60 ثانية. حاول لاحقًا.
error-publish-unreachable = الشبكة لا تستجيب: لم يمكن الوصول إلى عدد كافٍ من خوادمها. حاول لاحقًا.
error-publish-unseeded = لم تقدّم الشبكة بيانات مخزنة يُمزج بها الملف. اطلب من أحد الأمناء تزويدها ببيانات أولية.
error-publish-one-courier = لا يعمل من سعاة الشبكة إلا واحد، ويلزم اثنان للنشر دون أن تُميَّز. أخبر أحد الأمناء أو حاول لاحقًا.
error-publish-few-receipts = لم يقدّم عدد كافٍ من الخوادم إيصالات، فالملف غير محفوظ. حاول لاحقًا: ما رُفع من الملف لا يُدفع ثمنه مرة أخرى.
error-publish-old-servers = تعمل خوادم الشبكة بإصدار أقدم لا يمكنه التحقق من حفظ الملف. اطلب من أحد الأمناء ترقيتها: ما رُفع من الملف لا يُدفع ثمنه مرة أخرى.
error-under-way = يجري نشر هذا بالفعل. انتظر حتى ينتهي أو ألغه.
error-publish-cost-rose = لم يُنشر شيء لأن تكلفته ارتفعت: اكتملت محاولة سابقة أو نُسيت في هذه الأثناء. انشره مجددًا لترى ملخصًا جديدًا.
error-publish-other-content = أرسلت محاولة سابقة محتوى آخر لا يمكن البناء عليه. انشره مجددًا.
error-publish-too-large = تتسع المادة لـ 4 تيبيبايت على الأكثر. انشر أجزاء أصغر.
error-publish-base-lost = لم يعد جزء من الطبعة السابقة على الشبكة. انشر دون أساس.
error-publish-long-name = الاسم أطول من 1024 بايت. غيّره.
error-publish-unread = تتعذّر قراءة ما يُراد نشره: { $reason }.
error-publish-no-record = يتعذّر حفظ السجل الذي يتيح استئناف النشر: { $reason }.
error-stopped-part-way = { $reason } أُنفق عليه { $amount } على الأقل من الحصة. لا تدفع الإعادة إلا عن الباقي، ما لم يتغير ما رُفع.
error-source-unreadable = تتعذّر قراءة { $path }: { $reason }. تحقق من المسار وأذوناته.
error-source-changed = تغيّر { $path } بعد اختياره، فلا يوجد مفتاح. انشره مجددًا حين يصير نهائيًا.
error-source-removed = نُقل { $path } أو حُذف بعد اختياره، فلا يوجد مفتاح. انشره من مكانه الجديد أو استغنِ عنه.
error-source-secret = يحوي { $path } أحد أسرار Lanternshelf نفسه، وهي لا تُنشر أبدًا. استبعده.
error-source-unsearched = تعذّر البحث في { $path } حتى نهايته عن أسرار Lanternshelf، فلا يوجد مفتاح. قد يحوي أرشيفًا تالفًا: فكّه وانشر ما فيه. أو أعد المحاولة، بملف إن كان هذا أنبوبًا.
error-source-home = { $path } مجلد رئيسي لبرنامج، وقد تكشف أسراره هويتك. اختر مجلدًا آخر.
error-source-holds-key = يحوي { $path } مفتاحًا. مفتاح الطبعة السابقة يفتح كل ما حذفته أو غيّرته، فاستبعده. وإن كان لتقرير آخر فانشر مع ‎--allow-keys-in ومسار هذا الملف، أو '*' للأنبوب.
error-source-folder = يتعذّر نشر { $path }: { $reason } انشر أجزاء أصغر منه.
error-bad-pattern = يتعذّر استخدام أحد أنماط الاستبعاد: { $reason }.
error-long-patterns = الأنماط كثيرة جدًا أو طويلة جدًا. قلّلها وضع `*` مكان ما يختلف.
error-pattern-inside = لا يستطيع النمط «{ $pattern }» استبعاد ما داخل { $path }، فهو يُنشر كاملًا أو لا يُنشر. احذف ذلك منه، أو استبعده كله، أو اذكر المسارات التي تقصدها فقط.
error-pattern-unlisted = لا يستطيع النمط «{ $pattern }» استبعاد ما قد يكون داخل { $path }، فهو أرشيف (أو يحوي أرشيفًا) يتعذّر سرد محتواه. فكّه أو استبعده. ولإرساله كاملًا اكتب النمط هكذا «{ $whole }».
error-source-no-editions = لا يكون طبعةً جديدة لغيره إلا المجلد. انشر هذا دون أساس.
error-source-unindexed = يتعذّر بناء فهرس البحث في { $path }: { $reason }. أفرغ مساحة أو انشر دون فهرس.
error-not-cleaned = لم يُنظَّف { $path }: { $reason }.
error-none-cleaned = ليس في { $path } ملف يمكن تنظيفه.
error-clean-other-format = ليس بصيغة JPEG أو PNG أو WebP أو HEIC أو MP4 أو MOV
error-clean-damaged = تالف أو مبتور
error-clean-too-large = جزء منه كبير جدًا
error-clean-unlisted = مرمَّز بـ«{ $name }» الذي قد يحمل تفاصيل. حوّله ثم نظّف الناتج
error-clean-layout = بنيته غير معتادة. حوّله ثم نظّف الناتج
error-clean-broke-off = انقطعت قراءته
error-clean-still-holds = ستظل نسخته تحوي: { $left }
error-clean-needs-recoding = فيه صورة أو صوت لا يُحذف إلا بإعادة الترميز: { $hidden }. شغّل `{ $command }` مع المدة التي ينبغي عرضها، ثم نظّف الناتج
error-clean-changed = تغيّر أثناء قراءته
error-clean-not-a-file = هو رابط أو ملف خاص

## web/src/notices/posting.rs

error-post-title = يجب أن يحوي العنوان شيئًا مرئيًا وألا يزيد على 1000 بايت.
error-post-secret-in-title = يحوي العنوان أحد أسرار Lanternshelf نفسه، وهي لا تُرسل أبدًا. اختر غيره.
error-post-copies = يكون للتقرير من نسخة واحدة إلى 24 نسخة.
error-post-no-such-entry = ليس للقناة منشور { $entry } على الخوادم المستجيبة. إن كان قد تأكد فحاول لاحقًا.
error-post-shared-number = لعدة منشورات هذا الرقم، فلم يُرسل شيء. حدّد أيها يصحّح هذا: { $choices }. تعرض المعاينة عنوان المنشور المختار.
error-post-choice = { $entry }
error-post-choice-correction = { $entry } (تصحيح لـ { $old })
error-post-either = { $first }، أو { $second }
error-post-outdated = صُحّح المنشور { $entry } من قبل، فلم يُرسل شيء. أحدث نسخة من التقرير هي المنشور { $newest }. لتغييرها أرسل تصحيحًا للمنشور { $newest }.
error-post-tangled = هذا هو المنشور { $entry } بالفعل، لكن فروع القناة أكثر من أن يمكن تأكيد ذلك. المنشور الجديد التالي يجمعها.
error-post-contested = هذا هو المنشور { $entry } بالفعل، لكن لمنشور آخر الرقم نفسه وقد يكون هو الذي تأكد، فلم يُرسل شيء. إن لم يظهر لهذا رقم قط فأرسله تصحيحًا للمنشور { $entry }.
error-post-gap = تتعذّر الآن قراءة بعض منشورات القناة حتى رقم { $entry }، فلم يُرسل شيء: قد يكرر هذا أحدها أو يلغي تصحيحًا. حاول لاحقًا. إن ضاعت وكنت تعلم أن هذا جديد فأضف ‎--despite-gaps.
error-post-fewer-copies = هذا هو المنشور { $entry } بالفعل، بنسخ أقل. لإضافة نسخ أرسله تصحيحًا لذلك المنشور.
error-post-corrected = هذا هو المنشور { $entry } بالفعل، والمنشور { $by } يصحّحه، فلم يُرسل شيء. لإعادته أرسله تصحيحًا للمنشور { $by }.
error-post-maybe-corrected = يظهر المنشور { $entry } مصحَّحًا بالمنشور { $by } الذي قد يكون لتقرير آخر، فلم يُرسل شيء. إن كان التقرير نفسه فصحّح المنشور { $by }، وإلا فأرسل هذا تصحيحًا للمنشور { $own }.
error-post-closed = القناة مغلقة. أنشئ قناة جديدة.
error-post-spoiled = أفسد القناةَ شخص آخر يملك سرها. أغلقها وأنشئ قناة جديدة.
error-post-newer = آخر من كتب في القناة إصدار أحدث من Lanternshelf. حدّث البرنامج.
error-post-no-quorum = لا يستجيب عدد كافٍ من خوادم الشبكة، فلم يُرسل شيء. حاول لاحقًا.
error-post-unread = تتعذّر الآن قراءة أحدث منشورات القناة. أعد المحاولة.
error-post-contended = أجهزة كثيرة ترسل إلى هذه القناة، فلم يُرسل شيء. أعد المحاولة.
error-post-full = لا تتسع الخوادم لقناة أخرى أو لمزيد من النسخ في هذه. أخبر أحد الأمناء.
error-post-unconfirmed = لم تؤكده الخوادم، لكنه قد يظهر مع ذلك. أرسله نفسه مجددًا، فلن يُضاف شيء مرتين.
error-post-story = تتعذّر قراءة التقرير: { $reason }
error-bad-label = يُسمّى المنشور برقمه، أو مثل ‎2-9f03c1aa إن اشترك اثنان فيه.
error-no-feed-secret = هذا ليس سر قناة، فالسر يبدأ بـ«shelfsecret1».
error-feed-secret-damaged = سر القناة تالف: فيه حرف خاطئ أو ناقص. انسخه مجددًا.
error-feed-secret-newer = أُنشئ سر القناة بإصدار أحدث من Lanternshelf. حدّث البرنامج.
error-feed-name = يجب أن يحوي اسم القناة شيئًا مرئيًا وألا يزيد على 160 بايت.
error-secret-in-feed-name = يحوي الاسم أحد أسرار Lanternshelf نفسه، وسيراه كل القرّاء. اختر غيره.
error-feed-name-taken = ملفات كثيرة تحمل هذا الاسم. اختر مجلدًا آخر.
error-feed-file-exists = { $path } موجود من قبل وتُرك كما هو. اختر اسمًا آخر.
error-feed-file-unwritten = تتعذّر كتابة { $path }: { $reason }.
error-bad-feed-file = يتعذّر استخدام { $path } قناةً: { $reason }
error-feed-is-no-file = يتعذّر استخدام { $path } قناةً: ليس ملفًا.
