### Russian. Model-translated from en.ftl, and not checked by a person.

## index.html

publishing-takes-a-pass = Для публикации нужен пропуск, который распорядители сети выдают журналистам. Если он у вас есть, остановите клиент и выполните { $command }.
files-that-may-hold-keys = Файлы, в которых могут быть ключи других материалов ({ $option }), по одному в строке
your-lane = Ваша полоса: { $lane }
monthly-cost = { $size } в месяц
post-tab = В ленту
cost-of-each-hour = Это { $size } за каждый час работы клиента, загружаете вы что-то или нет, плюс заголовки пакетов. Именно ровный поток вас и скрывает.
cost-of-a-visit = Быстрый сеанс расходует до { $size } за первые десять минут работы клиента, читаете вы или нет, и не более чем впятеро больше за сутки.
steady-turns-it-off = { $command } отключает его.
with-a-pass-they-always-can = С пропуском или { $option } они могут это всегда, поэтому читайте из домашней папки, где нет ни того, ни другого.
how-to-change-lane = Чтобы сменить полосу, остановите клиент и выполните { $command }.
bridges-count-from-next-start = Это подействует со следующего запуска: остановите клиент и выполните { $command }.
language = Язык
what-to-do = Что делать
feeds = Ленты
search-titles = Поиск по заголовкам
keys-in-the-message = Ключи в сообщении
change-where-files-are-saved = Изменить папку для сохранения
this-publication = Эта публикация
viewer = Просмотр
the-way-to-this-folder = Путь к этой папке
files = Файлы
how-far-this-step = Ход этого шага
preview = Предпросмотр
the-feeds-entries = Записи ленты
bridges = Мосты
in-this-folder = В этой папке
model-translated = Эту страницу перевела языковая модель, и перевод никто не проверял. Если сомневаетесь, читайте по-английски.
the-up-and-down-arrow = Стрелки вверх и вниз переходят между строками.
stay-on-this-lane = Остаться на этой полосе
stories = Материалы
get-a-file = Получить файл
publish = Опубликовать
follow-feeds = Подписаться на ленты
paste-a-feeds-address = Вставьте адрес ленты или целый список
follow = Подписаться
kept-follows-and-stories = Хранимые подписки и материалы лежат на этом компьютере в зашифрованном виде, и их можно читать без сети. Какие материалы вы открывали, нигде не записывается.
passphrase = Парольная фраза
the-same-again = Ещё раз
disk-space-for-stories = Место на диске для материалов, в МБ
all-of-it-is-taken = Всё место занимается сразу, чтобы его размер ничего не выдавал. Хранятся самые новые материалы. При 0 — только заголовки.
delete-what-is-kept = Удалить хранимое
stories-from-the-feeds = Материалы из ваших лент приходят вместо маскирующих данных, ещё до того как вы их запросите. Пришедший материал открывается мгновенно, и в сети этого никто не видит.
mark-all-as-read = Отметить всё прочитанным
copy-its-address = Скопировать её адрес
unfollow = Отписаться
back-to-the-list = ← Назад к списку
paste-a-key = Вставьте ключ или всё сообщение, в котором он пришёл
look-up = Найти
cancel-the-look-up = Отменить поиск
a-key-is-a-long = Ключ — это длинный код, который начинается с «shelf1» и открывает один файл или папку. Его даёт тот, кто опубликовал файл, часто внутри ссылки.
size = Размер
saves-in = Куда сохранять
change = Изменить
copy-link = Скопировать ссылку
try-another-copy = Попробовать другую копию
close = Закрыть
download-with-the-browser = Скачать браузером
search-the-text = Искать в тексте
find-names = Искать по именам
try-again = Повторить
you-will-see-what = Прежде чем что-либо уйдёт, вы увидите, что будет отправлено и что это может выдать.
check-for-a-raise = Проверить, не увеличена ли
options = Параметры
leave-out-these-names = Исключить эти имена или шаблоны, по одному в строке
include-hidden-files = Включить скрытые файлы
index-the-text = Проиндексировать текст, чтобы читатели могли по нему искать
for-a-new-edition = Для новой редакции — ключ предыдущей. Вы платите только за то, что изменилось
review-with-these-options = Проверить с этими параметрами
choose-a-file-or-folder = Выбрать файл или папку
before-you-publish = Перед публикацией
use-a-copy-without-positions = Взять копию без координат, имён, устройств и времени
publish-for-good = Опубликовать навсегда
cancel = Отмена
a-feed-brings-your-stories = Лента доставляет ваши материалы подписчикам и доказывает, что они ваши. Она также связывает их друг с другом.
choose-a-feeds-secret-file = Выбрать секретный файл ленты
make-a-new-feed = Создать ленту
the-name-that-followers-see = Название, которое видят подписчики
choose-where-to-keep-it = Выбрать, где её хранить
its-address-for-readers = Её адрес для читателей
list-its-entries-to-correct = Показать записи, чтобы исправить одну
do-not-correct-it = Не исправлять
title = Заголовок
the-storys-key = Ключ материала
the-number-that-it-corrects = Номер исправляемой записи, если есть
copies = Копии
more-copies-make-a-story = Чем больше копий, тем труднее заглушить материал, изъяв его серверы. Каждая копия заново публикует материал и страницу ленты. Полную стоимость вы увидите до отправки.
post = Отправить
transfers = Передачи
transfers-outlast-the-tab = Передачи продолжатся, даже если закрыть эту вкладку.
a-saved-document-can-contact = Сохранённый документ может выйти в интернет, когда вы откроете его в другой программе, поэтому сомнительные открывайте без интернета.
unfinished-saves = Незавершённые сохранения
these-are-pieces-of-documents = Это части документов в скрытых папках. Чтобы завершить сохранение, вставьте ключ и сохраните снова.
unfinished-publishing = Незавершённые публикации
the-client-keeps-no-file = Клиент не хранит имён файлов. Чтобы завершить работу или снова увидеть ключ, выберите тот же файл ещё раз или повторите запись. За уже отправленное не платят дважды, если файл с тех пор не меняли и не перемещали.
forget-it = Забыть
outside-a-fast-visit-two = Вне быстрого сеанса два сервера, сопоставив то, что видят, могут связать вас с файлом.
other-lanes = Другие полосы
lane = Полоса
speed = Скорость
a-month = В месяц
a-rare-lane = На редкой полосе меньше людей, среди которых можно скрыться.
stop-the-client = Остановить клиент
you-connect-only-through-bridges = Вы подключаетесь только через мосты.
blocked-or-watched-use-bridges = Блокируют или следят? Используйте мосты
a-bridge-is-an-unlisted = Мост — это вход, которого нет в списках и который выглядит как обычный сайт. Возьмите три, у разных добровольцев.
paste-all-of-your-bridges = Вставьте строки всех ваших мостов
use-these-bridges = Использовать эти мосты
use-none = Без мостов
what-others-can-see = Что видят другие
whoever-watches-your-connection = Тот, кто следит за вашим подключением,
sees-that-you-run-lanternshelf = видит, что вы пользуетесь Lanternshelf, на какой полосе и когда.
your-proxy-may-disguise-that = Ваш прокси может это замаскировать.
they-cannot-tell-whether = Он не может узнать, загружаете ли вы что-то и что именно.
one-volunteers-server = Сервер одного добровольца
knows-your-address = знает либо ваш адрес, либо файл, но никогда и то и другое. Два сервера на обоих концах вашего пути, действуя заодно, могут их связать и узнать, на что вы подписаны.
whoever-searches-this-computer = Тот, кто обыщет этот компьютер,
finds-the-files = найдёт сохранённые вами файлы. Lanternshelf не хранит ни ключей, ни истории, а подписки и материалы — только по вашему желанию и в зашифрованном виде.
whoever-watches-sees-when = Тот, кто следит, видит, когда вы начинаете. Если начать сразу после громкой публикации, он может догадаться, зачем.
path = Путь
go = Перейти
up = Вверх
choose-this-folder = Выбрать эту папку

## site/parts.html

needs-script = Этой читалке нужны JavaScript и WebAssembly. Включите их для этой страницы или установите программу Lanternshelf: её команды работают без них.
needs-web-assembly =
    Этой читалке нужен WebAssembly, а в этом браузере его нет или он отключён.
    Обновите браузер или возьмите другой. Tor Browser разрешает его только на уровне «Обычный», а режим блокировки (Lockdown Mode) — только для сайтов-исключений.
    Если вам нужна эта защита, не отключайте её, а установите программу Lanternshelf на компьютер.
copy-that-needs-no-trust = Чтобы получить копию, не требующую такого доверия, сохраните { $file }, проверьте её по руководству для читателей ключом подписи сети, полученным от человека, которому вы доверяете, и откройте с диска. Или установите программу Lanternshelf.
the-reader-as-one-file = читалку одним файлом
read-without-showing-what = Читайте, не показывая, что вы читаете
this-page-fetches-news-documents = Эта страница загружает новости, документы и видео из сети, которую держат добровольцы. Это бесплатно и без регистрации.
your-phone-company-or-wi = Ваш оператор или владелец Wi-Fi видит, что вы пользуетесь Lanternshelf, но не видит, что вы читаете.
to-hide-that-it-uses = Чтобы скрыть, что вы читаете, страница расходует трафик всё время, пока открыта, даже если вы ничего не читаете.
do-you-pay = Вы платите за объём трафика?
keep-your-ways-into = Хранить ваши входы в сеть под парольной фразой
the-first-servers = Первые серверы, к которым вы подключаетесь, видят ваш адрес. Без парольной фразы этот файл при каждом открытии выбирает новые, и любой новый может принадлежать шпиону.
yes-save-data = Да: экономить
no-be-fast = Нет: быстро
nothing-connects-until-you-answer = Пока вы не ответите, подключения не будет. Если там, где вы находитесь, Lanternshelf заблокирован или пользоваться им опасно, сначала вставьте ниже мост — это тайный вход.
paste-bridges-again = Сделайте это, даже если уже делали раньше.
this-file-keeps-bridges = Этот файл хранит мосты только под парольной фразой.
your-file-opens-within = Ваш файл откроется в течение минуты, в случайный момент. Одновременно с вами начинает слишком мало людей, чтобы скрыть запрос прямо сейчас.
open-it-now-anyway = Всё равно открыть сейчас
whoever-runs-this-website-could = Владелец этого сайта может изменить его, чтобы следить за вами.
begin-with-a-fast-visit = Начинать с быстрого сеанса
each-tab-has-a-lane = У каждой вкладки своя полоса, и каждая расходует столько.
without-a-passphrase-this-file = Без парольной фразы этот файл забывает, сколько израсходовали прежние сеансы за день.
this-browser-could-not-store = Этот браузер не смог сохранить ваши мосты. Сохраните их строки и вставьте снова, когда в следующий раз откроете эту страницу.
keep-this-tab-open-until = Не закрывайте вкладку до конца сохранения, иначе оно начнётся заново. Папка придёт в виде zip-архива.
keep-saves-under-a-passphrase = Хранить сохранения под парольной фразой
if-this-tab-is-closed = Если вкладка закроется, откройте страницу снова и разблокируйте сохранения — они продолжатся. Папка придёт в виде zip-архива.
keep-your-follows = Сохранить подписки до следующего раза
they-stay-in-this-browser = Они остаются в этом браузере в зашифрованном виде. Тот, кто обыщет устройство, увидит, что вы что-то храните и примерно сколько, но не что именно. Остальное, что вы открываете, не записывается. Забытую парольную фразу восстановить нельзя.
this-browser-has-no-room = В этом браузере нет места для ваших последних подписок или сохранений. Не закрывайте вкладку, пока они не завершатся, или освободите место.
whoever-searches-this-device = Тот, кто обыщет это устройство,
finds-the-files-that-you-saved = найдёт сохранённые вами файлы и историю браузера. В ней остаётся каждая открытая вами ссылка вместе с ключом, и браузер может синхронизировать её с вашей учётной записью. Чтобы ключ туда не попал, используйте приватную вкладку или вставьте ключ на эту страницу. Часть ссылки после # не отправляется ни одному серверу.
this-page-stores-your-guards = Эта страница хранит ваши входные серверы, полосу, мосты и время последнего сеанса, а ключей не хранит.
with-a-passphrase-this-file = С парольной фразой этот файл хранит ваши входные серверы, мосты и время последнего сеанса.
it-stores-follows-and-unfinished = Подписки и незавершённые сохранения хранятся только по вашей просьбе, под парольной фразой.
erase-that = Стереть это
can-you-trust-this-copy = Можно ли доверять этой копии?
whoever-serves-this-site-sees = Тот, кто раздаёт этот сайт, видит, что вы заходили. Он также может изменить его для вас одного и тогда узнать всё, что вы читаете. Ни одна страница не может проверить сама себя.
no-website-can-alter = Ни один сайт не может изменить этот файл. Но это мог сделать тот, кто вам его дал, поэтому проверьте подпись по руководству для читателей.
page-did-not-load = Читалка не загрузилась. Проверьте подключение и загрузите страницу снова.

## language.js

untranslated = По-английски: { $text }

## transfers.js

comma = { ", " }
between-facts = { " · " }
keep-this-key-somewhere-safe = Храните этот ключ в надёжном месте.
it-is-not-stored = Он нигде не сохранён, и создать его заново никто не сможет.
until-you-copy-post = Пока вы не скопируете, не отправите в ленту или не уберёте его, любой, у кого есть этот компьютер и неизменённый файл, может создать его заново.
the-client-stopped-first = Клиент остановился раньше, поэтому копирование уже не помешает тому, у кого есть этот компьютер и неизменённый файл, создать ключ заново. Чтобы это исключить, выполните `lanternshelf open` и нажмите «Забыть».
failed-no-file-was-saved = Ошибка; файл не сохранён.
failed-there-is-no-key = Ошибка; ключа нет.
failed-the-post = Ошибка; запись не подтверждена.
cancel-this-save = Отменить это сохранение?
cancel-the-save = Отменить сохранение
cancel-this-publish = Отменить эту публикацию?
cancel-the-publish = Отменить публикацию
cancel-this-post = Отменить эту запись?
cancel-the-post = Отменить запись
your-downloads = ваши загрузки
transfer-about = { $name }, место: { $place }, { $date }
the-fetched-so-far = Уже полученное ({ $done }) будет удалено, как и всё, что осталось от прежнего запуска.
it-will-have-no-key = Ключа не будет, поэтому отправленное никто не сможет прочитать.
post-may-still-appear = Если серверы её уже получили, она всё равно появится.
go-on-with-it = Продолжить
without-a-copy = Без его копии никто не сможет получить файл.
forget-this-key = Забыть этот ключ?
forget-the-key = Забыть ключ
keep-it = Оставить
from-place = откуда: { $place }
to-place = куда: { $place }
transfer-news = { $name }: { $news }
review-again = Проверить снова
resume = Продолжить
resume-now = Продолжить сейчас
download-it-again = Скачать ещё раз
go-on-in-this-tab = Продолжить в этой вкладке
pause = Пауза
save-elsewhere = Сохранить в другое место
clear = Убрать
post-to-a-feed = Отправить в ленту
names-that-had = Имена, которые пришлось изменить
done-of-size = { $done } из { $size }
posting-on-a-slow-lane = Отправка записи. На медленной полосе это занимает минуту или больше.
fetching = Загрузка: { $amount }
publishing = Публикация: { $amount }
collecting-the-servers-receipts = Сбор подтверждений от серверов…
save-is-held = Это сохранение само продолжится в течение минуты. Начало в случайный момент лучше вас скрывает.
another-tab-is-saving = Это сохранение идёт в другой вкладке. Оно продолжится здесь, когда та закроется.
save-is-waiting = Ничего не приходит; получено { $amount }. Сохранение продолжится само, как только сеть ответит.
publish-is-waiting = Ничего не отправляется; отправлено { $amount }. Публикация продолжится сама, как только сеть ответит.
paused-at = Пауза: { $amount }.
verified-and-handed = Проверено и передано браузеру. Ищите в его загрузках.
posted-as-no-followers = Отправлено под № { $number }. Подписчики увидят запись { $date }.
verified-and-saved = Проверено и сохранено.
published-every-block = Опубликовано. Каждый блок лежит на трёх серверах.
save-has-stalled = ожидание сети
time-left = до конца примерно { $time }
post-became-dearer = С другой машины только что отправили запись с большим числом копий. Стоимость: на { $amount } больше названной.

## pdf-find.js

searched-only-readable = Поиск шёл только по тому, что удалось прочитать: страниц — { $searched } из { $count }.
searched-only-arrived = Поиск шёл только по тому, что уже получено: страниц — { $searched } из { $count }.
find-in-this-pdf = Найти в этом PDF
find = Найти
find-the-next-match = Следующее совпадение
find-the-match-before = Предыдущее совпадение
fetch-all-and-search-every = Загрузить всё ({ $size }) и искать на всех страницах
searching-from-page = Поиск со страницы { $page }…
the-search-broke-off = Поиск прервался. { $reason }
match-on-page = Совпадение { $number } из { $count }, на странице { $page }.
no-match = Совпадений нет.
its-lines-were-joined = Строки соединены по догадке, поэтому в документе этого может не быть.
pages-maybe-unsearched = Страниц, где может быть недоступный для поиска текст, например скан: { $count }.
pages-without-text = Страниц без текста для поиска: { $count }.
this-pdf = Этот PDF

## summary.js

to-publish-folder =
    К публикации: папка «{ $name }», { $count ->
        [one] { $count } файл
        [few] { $count } файла
       *[other] { $count } файлов
    }, { $size }
to-publish-file = К публикации: «{ $name }», { $size }
unread-unknown-format = неизвестный формат
unread-data-track = дорожка с данными
unread-too-large = слишком большой размер
unread-too-deep = слишком глубокая вложенность
unread-too-many = слишком много сведений
unread-broke-off = проверка прервалась
unread-not-drawn = не удалось проверить на закрытый текст
title-and-count = { $title }: { $count }
files-say-where-they-were = В файлах указано, где они созданы. Читатели смогут найти это место на карте.
how-to-remove-positions = Фотографии и видео можно очистить здесь. В PDF или другом файле замените изображение очищенной копией либо удалите координаты другим инструментом.
nothing-in-the-folder-fits = Ничто в папке не подходит под «{ $pattern }», поэтому этот шаблон ничего не исключает.
this-is-a-new-edition = Это новая редакция «{ $base }». Старый ключ по-прежнему открывает старую, а тот, у кого есть оба ключа, увидит, что они связаны.
its-search-index-adds = Поисковый индекс добавляет { $size }. Файлов вне индекса: { $count }.
readers-will-not-be-able = Читатели не смогут искать по тексту.
time-about-on-the-lane = Время: примерно { $time } на полосе { $lane }.
these-details-could-identify = Эти сведения могут выдать вас или источник. Они будут опубликованы как есть.
videos-that-will-stall = Видео, которые будут прерываться
readers-can-open-the-keys = Читатели смогут открыть ключи из этих файлов. Убедитесь, что среди них нет ключа прежней редакции.
files-with-keys = Файлы с ключами
files-only-partly-checked = Частично проверенные файлы
files-not-checked = Непроверенные файлы
more-files-not-checked-too = Ещё непроверенных файлов, не вошедших в список: { $unlisted }
left-out = Исключено
files-and-folders = Файлы и папки
no-check-finds-everything = Ни одна проверка не находит всего, и ни одна не читает, что сказано или показано в документах.
publishing-cannot-be-undone-whoever = Публикацию нельзя отменить. Любой, у кого есть ключ, сможет прочитать всё это, включая имена.
this-summary = Это сводка по очищенной копии, сохранённой как { $path }. Оригинал не изменён. { $caution }
not-cleaned-and-left-out = Не очищено и исключено: { $count }
text-is-covered = Текст закрыт, но не удалён. Читатели смогут его скопировать и найти поиском.
media-is-hidden = Изображение или звук скрыты, но не удалены. Читатели смогут их восстановить.
in-file = в { $name }
details-in-files =
    { $kind }: { $values } в { $count ->
        [one] { $count } файле
       *[other] { $count } файлах
    }
hashes-for-a-court = SHA-256 каждого оригинала, для суда
detail-covered-text = Закрытый текст
detail-hidden-media = Скрытое изображение или звук
detail-gps-position = Координаты GPS
detail-place = Место
detail-network-address = Сетевой адрес
detail-author = Автор
detail-last-handled-by = Кто менял последним
detail-comment-or-change-by = Автор комментария или правки
detail-owner = Владелец
detail-sender-or-recipient = Отправитель или получатель
detail-person-named = Названный человек
detail-mail-address = Адрес почты
detail-account = Учётная запись
detail-folder-path = Путь к папке
detail-organisation = Организация
detail-copyright = Авторские права
detail-unshown-text = слова, которых нет ни на одной странице
detail-serial-number = Серийный номер
detail-computer-or-printer = Компьютер или принтер
detail-make-or-model = Марка или модель
detail-software = Программа
detail-time-zone = Часовой пояс
detail-time = Время
detail-document-id = Идентификатор документа
detail-other-text = Другой текст
unread-damaged = повреждено
unread-encrypted = зашифровано
how-to-remove-covered-text = Если он должен остаться тайной, удалите его инструментом, который действительно вымарывает текст, или опубликуйте вместо файла изображения страниц. Затем проверьте новый файл.
how-to-remove-hidden-media = В очищенной копии этого не будет. Если убрать это можно только перекодированием, при очистке будет сказано, как.
clean-copy-can-identify = Само изображение всё ещё может выдать камеру — по шуму матрицы и способу кодирования. То, что на нём видно, и его звук могут выдать место или человека.
video-will-stall = Видео будет прерываться: сеанс читателя даёт { $megabits } Мбит/с. Сделайте копию поменьше и очистите её: { $command }

## site/vault.js

kept-is-deleted = То, что хранилось, удалено.
that-is-not-the-passphrase = Ваши подписки и сохранения хранятся под другой парольной фразой.
your-follows-and-saves-were = Ваши подписки и сохранения записаны более новой версией этой страницы. Перезагрузите её.

## allowance.js

this-allowance-would-stand-out = Эта квота будет выделяться
spend-it-anyway = Всё равно потратить
wait = Подождать
asking-the-stewards = Запрос к распорядителям…
the-allowance-shown = Показана последняя квота, о которой известно клиенту.
your-allowance = Ваша квота: { $text }.

## arriving.js

how-much-has-arrived = Сколько получено
loading-size = Загрузка: { $size }…

## article-files.js

picture-past-limit = Изображение не показано: в статье их слишком много или они слишком большие
the-picture-is-not-here = Изображение ещё не получено
the-article-has-too-many = В статье их слишком много или они слишком большие.
picture-failed = Изображение не показано. { $reason }
picture-damaged = Изображение не показано: оно повреждено
style-sheets =
    { $count ->
        [one] { $count } таблицу стилей
        [few] { $count } таблицы стилей
       *[other] { $count } таблиц стилей
    }
pictures =
    { $count ->
        [one] { $count } изображение
        [few] { $count } изображения
       *[other] { $count } изображений
    }
fetch-both = Загрузить { $sheets } и { $pictures }
fetch-files = Загрузить { $files }
in-brackets = ({ $text })
outside-picture-not-fetched = Внешнее изображение, не загружено: { $address }
picture-not-included = Изображение не приложено: { $name }
picture-of-other-kind = Изображение не показано: { $name } — не PNG, JPEG, GIF или WebP размером до 20 МБ
unnamed-picture-of-other-kind = Изображение не показано: это не PNG, JPEG, GIF или WebP размером до 20 МБ

## article-links.js

lanternshelf-does-not-open = Lanternshelf её не открывает. Переход может выдать тому сайту и тому, кто следит за вашим подключением, кто вы и что вы читали эту статью. Если ссылка нужна, откройте её в Tor Browser, и не сразу.
you-are-asked-because = Вопрос задан потому, что стили этой статьи могут скрывать или маскировать её кнопки.
back-to-the-article = Назад к статье
is-not-included = (не приложено: { $name })
the-article-has-no-such = В статье нет такого места.
outside-link = (внешняя ссылка: { $address })
this-link-leads-outside-lanternshelf = Эта ссылка ведёт за пределы Lanternshelf
copy-the-address = Скопировать адрес
copied-the-address = Адрес скопирован.
the-browser-did-not-let = Браузер не разрешил странице скопировать это.
open = Открыть
key-ending = ключ { $ending }
open-the-key = Открыть ключ { $ending }?
looking = Поиск…
feed-fingerprint = лента { $fingerprint }
following = Вы подписаны
follow-the-feed = Подписаться на ленту { $fingerprint }?

## article.js

the-article-in-the-frame = Статья в рамке — от издателя. Она ничего не запускает и ни с кем не связывается.
this-is-what-readers = Так это увидят читатели. Они получат и весь исходный текст, со всеми комментариями и скрытым текстом.
it-has-styles = У неё свои стили, которые могут скрывать текст и подделывать кнопки. Названные в них шрифты и изображения не показываются.
they-hide-some = Они скрывают часть текста статьи. В сохранённом файле он есть.
scripts-controls-embedded-content = Скрипты, элементы управления, встроенное содержимое и пометки для программ здесь не показаны. В сохранённом файле они есть.
formula-left-out = (Здесь пропущена формула. В сохранённом файле она есть.)
control-left-out = (Здесь пропущено поле или кнопка. В сохранённом файле это есть.)
drawing-left-out = (Здесь пропущен рисунок или фрейм. В сохранённом файле он есть.)
the-article = Статья
this-article = Эта статья не в UTF-8 и не в заявленной кодировке, поэтому некоторые символы неверны.
some-of-this-articles-style = Некоторых таблиц стилей этой статьи здесь нет. Без них числа могут слиться или потерять знак.
missing-from-preview = Ссылок и изображений, чьих файлов читатели не получат: { $count }. Опубликуйте папку со всеми этими файлами, назвав статью index.md или index.html.

## bridges.js

whoever-watches-your-connection-will-see = Тот, кто следит за вашим подключением, увидит, что вы подключаетесь к общедоступным серверам Lanternshelf.
bridges-set = Задано мостов: { $count }.
no-bridge-is-set = Мосты не заданы.
connect-without-bridges = Подключиться без мостов?
connect-directly = Подключиться напрямую
keep-the-bridges = Оставить мосты

## documents.js

some-of-this-file = Часть файла может здесь отсутствовать: он повреждён, слишком длинный, в неуказанной кодировке или содержит нечитаемые части, например сканы и вложенные файлы. В сохранённом файле есть всё.
this-is-only-the-start = Это только начало.
this-is-the-documents-text = Это текст документа без оформления и изображений.
fetch-all = Загрузить всё ({ $size })
attachments =
    { $count ->
        [one] { $count } вложение
        [few] { $count } вложения
       *[other] { $count } вложений
    }
messages =
    { $count ->
        [one] { $count } письмо
        [few] { $count } письма
       *[other] { $count } писем
    }
save = Сохранить
show-more-of-the-other = Показать ещё (осталось { $count })

## feeds.js

a-new-feed = Новая лента
count-is-new = новых
changed-an-entry = Изменила запись
closed = Закрыта
all-stories = Все материалы
new-view = Новые
feed-forked = { $feed }: запись изменена или убрана. Возможно, секрет ленты украден.
feed-unconfirmed = { $feed }: возможно, есть более новые материалы, которые серверы между вами и лентой не передают.
feed-incomplete = { $feed }: некоторые записи сейчас не читаются. Они могут исправлять показанные.
the-networks-front-page = Главная страница сети
fingerprint = Отпечаток { $fingerprint }
compare-the-fingerprint = У другой вашей ленты похожее название. Любой может взять любое название, поэтому сверьте отпечаток с тем, который даёт сам источник.
this-feed = Эта лента
its-owner-has-closed = Владелец закрыл эту ленту, больше ничего не придёт.
not-checked-while-offline = Без сети не проверяется
looking-for-its-newest-stories = Поиск её новых материалов…
nothing-has-come-yet = Пока ничего не пришло
not-found = Не найдена: в ней ещё нет записей или она в другой сети
it-has-no-entries = В ней нет записей

## field.js

go-faster-for-one-hour = Ускориться на час
go-faster-for-four-hours = Ускориться на четыре часа
ask-faster-for-one-hour = Ускориться на час?
ask-faster-for-four-hours = Ускориться на четыре часа?
faster-lane-is-seen = Тот, кто следит за вашим подключением, увидит, что вы выбрали более быструю полосу, как делают те, кто загружает или публикует что-то большое. Он не увидит, для чего она нужна и когда вы закончите.
it-does-not-stop-when = Она не отключается, когда файл получен, потому что это выдало бы его размер. Остановка клиента отключает её раньше и выдаёт то же самое.
this-would-then-take-about = Тогда время загрузки — примерно { $time }. До включения быстрой полосы — примерно { $wait }; ей нужно 5 Мбит/с.
it-uses-of-data-whether = Она израсходует { $size } трафика, загружаете вы что-то или нет.
go-faster = Ускориться
not-now = Не сейчас
at-your-speed-this-takes = Время загрузки на вашей скорости — примерно { $time }.
the-faster-lane-begins = До включения быстрой полосы — примерно { $time }.
the-faster-lane-lasts = До отключения быстрой полосы — примерно { $time }.
then-play-or-save-it = Ничего не загружается, пока вы не начнёте воспроизведение или сохранение.
the-save-begins-at-once = Сохранение начнётся сразу.
this-ends-the-faster-lane = Это завершит быструю полосу. Если она уже началась, тот, кто следит за вашим соединением, увидит, что она закончилась раньше, и сможет угадать размер файла.
the-faster-lane-uses = С этого момента и до конца быстрая полоса израсходует { $size }.

## following.js

following-its-stories-will-arrive = Вы подписаны. Материалы будут приходить сами.
following-feeds-their-stories =
    Вы подписаны на { $count ->
        [one] { $count } ленту
        [few] { $count } ленты
       *[other] { $count } лент
    }. Материалы будут приходить сами.

## format.js

just-now = только что

## http.js

client-has-stopped = Клиент остановлен. Чтобы запустить его снова, выполните `lanternshelf open`.
that-text-is-too-long = Текст слишком длинный. Вставьте только часть с ключом.
the-client-did-not-understand = Клиент не понял запрос. Выполните `lanternshelf open` ещё раз.
the-fetch-failed-part = Загрузка оборвалась на полпути.
the-articles-frame-did = Рамка статьи не загрузилась. Повторите.

## item.js

looking-for-the-linked-file = Поиск файла по ссылке…
at-most = максимум { $amount }
save-the-whole-folder = Сохранить всю папку
time-to-save-it = Время сохранения
expected-wait = Время ожидания
posted-by = Лента { $feed } { $fingerprint }, запись № { $number } от { $date }: { $title }
no-feed-that-you-follow = Этого ключа нет ни в одной из ваших лент, поэтому здесь не видно, кто его опубликовал.
cannot-tell-while-locked = Ваши подписки заблокированы, поэтому здесь не видно, есть ли этот ключ в одной из них и не вышло ли исправление. Разблокируйте их, чтобы узнать.
none-it-has-arrived = Нет: уже получено
about-time = примерно { $time }
untitled = Без названия
saving-see-transfers-below = Сохраняется { $name }. См. «Передачи» ниже.
downloads-are-running = В браузере уже идут скачивания ({ $count }), и новые заморозят эту страницу. Нажмите «Сохранить» или дождитесь конца одного из них.
error-too-many-streams = В браузер передаётся слишком много файлов. Нажмите «Сохранить» или закройте вкладку.

## keeping.js

keep-follows-and-stories-they = Хранить подписки и материалы: при остановке клиента они забываются
unlock-your-kept-follows = Разблокировать хранимые подписки и материалы
follows-are-kept = Хранятся подписки и материалы с пометкой «Хранится»
keep-them = Хранить
unlock = Разблокировать
change-the-size = Изменить размер
the-two-passphrases-differ-type = Парольные фразы не совпадают. Введите их снова.
the-feeds-on-this-page = Ленты на этой странице останутся до остановки клиента. Те, что ещё заблокированы, пропадут навсегда.
delete-the-kept-follows = Удалить хранимые подписки и материалы?
delete-them = Удалить
the-disk-has-room = Из них на диске помещается только { $size }.
stories-have = Для материалов отведено { $size }.
changing-that-takes-the-passphrase = Чтобы это изменить, нужна парольная фраза.

## key.js

copy-the-key = Скопировать ключ
the-key-as-a-qr = Ключ в виде QR-кода
the-address-as-a-qr = Адрес в виде QR-кода
copied = Скопировано
press-ctrl-c-to-copy = Нажмите Ctrl+C, чтобы скопировать
of-name = для { $name }

## links.js

the-link-holds-the-key = В ссылке есть ключ, поэтому она открывает всю публикацию.
the-link-to-this-file = Ссылка на этот файл
copy-it = Скопировать
copied-notice = Скопировано.

## listing.js

search-for-words = Ищите слова или фразу в кавычках
find-a-file = Найдите файл по имени. Текст не проиндексирован
searching = Поиск…
fetching-the-list-of-files = Загрузка списка файлов…
only-and-its-folders-were = Поиск шёл только в «{ $folder }» и вложенных папках, а не во всей публикации.
names-inside-zips-and-mail = Имена внутри zip-архивов и писем не искались.
this-folder-is-empty = Эта папка пуста
items =
    { $count ->
        [one] { $count } элемент
        [few] { $count } элемента
       *[other] { $count } элементов
    }
items-showing =
    { $total ->
        [one] { $total } элемент
        [few] { $total } элемента
       *[other] { $total } элементов
    }, показано { $count }
files-with-name = Файлов с этим в имени: { $count }
the-first-files = Первые файлы с этим в имени: { $count }
files-in-first-names = Найдено файлов: { $count }; просмотрено имён: { $next } из { $entries }
stop = Остановить
find-more = Найти ещё
show-more = Показать ещё
folder = Папка

## locked.js

not-connected = Не подключено

## lookup.js

key-ending-in = Ключ { $number }, оканчивается на { $ending }
key-number = ключ { $number }
more-keys-damaged =
    Ещё { $count ->
        [one] { $count } ключ повреждён или обрезан
        [few] { $count } ключа повреждены или обрезаны
       *[other] { $count } ключей повреждены или обрезаны
    }.
keys-damaged =
    { $count ->
        [one] { $count } ключ повреждён или обрезан
        [few] { $count } ключа повреждены или обрезаны
       *[other] { $count } ключей повреждены или обрезаны
    }.
the-message-holds-keys-choose =
    В сообщении { $count ->
        [one] { $count } ключ
        [few] { $count } ключа
       *[other] { $count } ключей
    }. Выберите нужный.

## pdf-text.js

comments-form-entries-and-attachments = Комментарии, поля форм и вложения

## pdf.js

pdf-keys = Клавиши: ← и → или P и N листают, Home и End — в начало и конец, + и − меняют масштаб, 0 вписывает, / ищет.
this-pages-number = Номер этой страницы не проверен. В некоторых отредактированных PDF он неверен, и страница пропускается.
the-page = Страница
fetching-page = Загрузка страницы { $page }…
fetching-the-page = Загрузка страницы…
so-far = Получено { $done } из { $total }
page-its-text-follows = Страница { $page }. Далее её текст.
of-pages = из { $count }
page-of = { $page } из { $count }
this-page-has-no-text = На этой странице нет текста, который можно зачитать.
page-incomplete = Страница { $page }: часть её не удалось нарисовать так, как задумал автор, поэтому что-то может отсутствовать.
its-comments-and-form-entries = Её комментарии и поля форм перечислены ниже.
page-number-of = Страница { $page } из { $count }
next = Далее
next-page = Следующая страница
previous = Назад
previous-page = Предыдущая страница
page = Страница
check-by-fetching-more = Проверить, загрузив больше
the-text-of-this-page = Текст этой страницы

## picker.js

save-files-in = Сохранять файлы в
that-is-a-file-choose = Это файл. Выберите папку.
and-more-type-a-path = И ещё { $more }. Чтобы перейти к ним, введите путь.

## player.js

only-sound-is-played = Воспроизводится только звук. Если в файле есть изображение, этот браузер не может его декодировать: сохраните файл и откройте в плеере.
no-sound-is-played = Звук не воспроизводится. Если он есть в файле, этот браузер не может его декодировать: сохраните файл и откройте в плеере.
its-length-is-a-guess = В файле не указана длительность, поэтому она приблизительна. При переходе вперёд загружается всё, что лежит до этого места.
its-sound-is-not-played-here = Звук нельзя воспроизводить по мере загрузки. Сохраните файл и откройте в плеере.
the-start-is-not-played = Это видео обрезано, и его начало ({ $time }) здесь не воспроизводится. Сохраните файл и откройте в плеере.
this-browser-would-show-cuts = Эта запись смонтирована, а этот браузер воспроизвёл бы и вырезанное. Сохраните файл и откройте в плеере.
this-cannot-be-played-any = Дальше воспроизвести нельзя: файл здесь повреждён или этот браузер не может его декодировать. Сохраните его и откройте в плеере.
this-cannot-be-shown-here = Это нельзя показать здесь: загрузка не удалась или браузер не знает формата. Попробуйте «Сохранить».
nothing-is-arriving-this-goes = Ничего не приходит. Всё продолжится само, как только сеть ответит.
not-the-kind-it-says = Это нельзя показать здесь: тип файла не соответствует его имени.

## post-form.js

this-corrects-no-change = Это исправление записи № { $number }, «{ $title }». Измените заголовок, ключ или и то и другое.

## post.js

few-clients-use-the-lane = Полосой { $lane } пользуется мало клиентов, а лента связывает свои записи, поэтому тот, кто следит, кто в сети, может по ним выйти на вас. Сохраните ключ, остановите клиент и отправьте запись позже через «{ $command }».
choose-the-feeds-secret-file = Выберите секретный файл ленты
give-the-feed-a-name = Сначала дайте ленте название.
keep-the-feeds-secret-in = Хранить секрет ленты в
post-to-name = Запись в ленту { $name }
fingerprint-its-secret = Отпечаток { $fingerprint }. Секрет ленты — в { $file }. Любой, у кого есть этот файл, может в неё писать, а вы без него не сможете.
give-this-to-readers = Дайте это читателям. Так они смогут подписаться, но не писать в ленту.
reading-the-feed = Чтение ленты…
no-entry-was-found = Записей не найдено.
some-entries = Записей: { $count } из { $last }. Для любой другой введите её номер.
all-entries = Записей: { $count }.
entry-number = № { $number }
entry-corrects = исправляет № { $number }
entry-corrected-by = исправлена записью № { $number }
correct = Исправить
entry-number-and-title = № { $number }, { $title }
nothing-was-posted-since = Ничего не отправлено, потому что форма за это время изменилась. Нажмите «Отправить» ещё раз.
this-client-published-the-story = Этот клиент опубликовал материал и с тех пор не останавливался. Если подождать несколько часов, запись будет отделена от публикации.
it-is-safer-to-post = Безопаснее отправить позже
go-on-anyway = Всё равно продолжить
post-later = Отправить позже
entries-may-be-missing = Записи до № { $gap } могут отсутствовать, поэтому эта может повторить одну из них или отменить исправление. Продолжайте, только если знаете, что она новая.
part-of-the-feed-cannot = Часть ленты не читается
reading-the-feed-and-the-story = Чтение ленты и материала…
nothing-posted-at-that-cost = Ничего не отправлено. { $reason }
post-this = Отправить эту запись?
post-for-good = Отправить навсегда
not-yet = Пока нет
post-title-is = Заголовок: «{ $title }»
post-feed-is = Лента: «{ $name }», отпечаток { $fingerprint }
post-story-is = Материал: «{ $story }», { $size }, копий: { $count }
it-corrects-nothing = Она ничего не исправляет.
corrects-unread-title = Исправляет № { $number }, заголовок которой не удалось прочитать
corrects-title = Исправляет № { $number }: «{ $title }»
it-changes-the-file = Она заменяет файл.
followers-will-get-in-place = Подписчики получат «{ $story }» вместо файла записи № { $number }.
it-keeps-the-file = Файл записи № { $replaces } остаётся прежним.
a-post-cannot-be-taken = Запись нельзя отозвать, можно только исправить.

## publish.js

choose-a-file-or-folder-to-publish = Выберите файл или папку для публикации
making-a-clean-copy = Создание очищенной копии…
checking-for-location-author = Поиск сведений о месте, авторе и устройстве…
step-done-of = { $doing }: { $done } из { $total }
step-done = { $doing }: { $done }
loading = Загрузка…
this-works-once-the-article = Это заработает после публикации статьи.
readers-will-get = Читатели получат { $name }.
hide-the-preview = Скрыть предпросмотр
preview-the-article = Предпросмотр статьи
checking-that-nothing-has-changed = Проверка, что ничего не изменилось…
nothing-was-sent-because-changed = Ничего не отправлено, потому что после составления сводки изменилось: { $changed }. Вот новая сводка.
another-tab-has-made = Другая вкладка составила сводку, которая заменяет эту. Ничего не опубликовано.
its-cost = стоимость

## reader.js

connecting = Подключение
connected = Подключено
offline = Нет связи
network-busy = Сеть занята
per-second = { $size }/с
todays-fast-visits-are-used = Быстрые сеансы на сегодня исчерпаны, поэтому до завтра файлы будут приходить медленно.
fast-visit-then = Быстрый сеанс: { $rate }/с ещё не дольше { $left }, затем { $next }/с
fast-visit = Быстрый сеанс: { $rate }/с ещё не дольше { $left }

## results.js

it-has-all-the-words = (Все слова есть, но проверить фразу не удалось.)
it-matches-only-where = (Совпадение только там, где строки соединены по догадке.)
files-names-were-not-searched = Имена файлов не искались: для этого есть «Искать по именам».
an-older-version-made = Этот индекс создан старой версией, и в любом файле могли быть пропущены слова.
this-search-does-not-cover = Поиск не охватывает файлы, которые не удалось полностью проиндексировать, например сканы и изображения. Таких файлов: { $count }.
every-file = Все файлы есть в индексе.
files-found =
    { $count ->
        [one] { $count } файл
        [few] { $count } файла
       *[other] { $count } файлов
    }
files-showing =
    { $total ->
        [one] { $total } файл
        [few] { $total } файла
       *[other] { $total } файлов
    }, показано { $count }
at-most-files-showing =
    Максимум { $total ->
        [one] { $total } файл
        [few] { $total } файла
       *[other] { $total } файлов
    }, показано { $count }
found-and-unchecked = { $found }, и ещё { $count }, где не удалось проверить фразу
not-a-match-the-index = Не совпадение: индекс называет этот файл, но этих слов в нём нет.

## stop.js

ask-stop-the-client = Остановить клиент?
keep-it-running = Не останавливать
this-ends-unfinished-transfers-none = Будут прерваны незавершённые передачи: { $count }. Сами они не возобновятся, потому что клиент не хранит ни ключей, ни имён файлов.
to-finish-a-save-later = Чтобы завершить сохранение позже, вставьте ключ и сохраните снова. Уже полученное останется.
to-finish-a-publish-later = Чтобы завершить публикацию позже, выберите тот же файл без изменений. За уже отправленное не платят дважды.
this-breaks-downloads = Будут оборваны скачивания в браузере: { $count }. Продолжить их нельзя.
the-keys-of-what = Ключи ваших публикаций останутся на этой странице, только пока вы её не закроете.
a-post-that-is-under = Отправляемая сейчас запись может появиться, а может и нет.
the-feeds-that-you-follow = Ваши подписки будут забыты.
commands-that-are-using = Команды, использующие клиент, тоже завершатся.
stop-and-lose-them = Остановить и потерять их
the-latest-follows-and-stories = Не удалось сохранить последние подписки и материалы. Всё равно остановить?
client-stopped-by-you = Клиент остановлен и больше не расходует трафик. Чтобы запустить его снова, выполните `lanternshelf open`.
the-client-is-still-running = Клиент ещё работает, потому что только что завершилась публикация. Скопируйте её ключ и остановите снова.

## stories.js

stories-that-were-posted-after = Материалы, вышедшие после того, как вы подписались на их ленту, и которых вы не видели.
this-page-has-no-record = Эта страница не помнит прежних посещений. Здесь только то, что вышло после того, как вы подписались на ленту в этот раз.
the-feeds-that-you-keep = Хранимые ленты заблокированы, поэтому их материалов здесь нет.
older-stories = Более старые материалы ({ $count })
new-stories = Новые материалы
stories-found = Найдено материалов: { $count }
no-title-has-all = Нет заголовка со всеми этими словами.
looking-for-the-newest-stories = Поиск новых материалов…
no-stories-yet-choose = Материалов пока нет. Выберите ленту, чтобы узнать почему.
new-stories-cannot-be-looked = Искать новые материалы нельзя, пока клиент не подключён.
none-has-come-but-some = Ничего не пришло, но что-то могло потеряться.
nothing-new = Ничего нового.
none-is-known = Заведомо новых нет. Невиденные ищите в разделе «Все материалы».
its-stories-leave-this-page = Её материалы исчезнут с этой страницы. Чтобы подписаться снова, понадобится её адрес.
unfollow-this-feed = Отписаться от этой ленты?
keep-following = Оставить подписку
this-feeds-address = Адрес этой ленты
whoever-has-the-address = Любой, у кого есть адрес, может подписаться на эту ленту.

## story-row.js

opening-title = открытие: { $title }
how-much-has-arrived-of = Сколько получено: { $title }
this-story-is-not-kept = Этот материал не хранится, а клиент запущен без сети.
looking-for-copy-of = Поиск копии { $number } из { $count }…
looking-for-it = Поиск…
waiting-for-the-network = Ожидание сети…
story-is-new = Новое
story-is-read = Прочитано
kept = Хранится
check-the-fingerprint = У другой вашей ленты похожее название. Проверьте отпечаток.
open-title = Открыть: { $title }
corrects-number = Исправляет № { $number }
title-corrected = Заголовок исправлен
title-corrected-more-than-once = Заголовок исправлялся не раз
corrected = Исправлено
corrected-more-than-once = Исправлялось не раз
ready = Готово
not-here-it-needs = Здесь нет: нужна сеть
could-not-be-fetched = Пока не удалось загрузить
fetched-when-you-open-it = Загрузится при открытии
arriving = Получено: { $share }
on-its-way = В пути

## story.js

corrected-by-no = Исправлено записью № { $number }:
open-the-correction = Открыть исправление
was-same-file = Запись № { $number } была тем же файлом под заголовком «{ $title }».
it-replaces-no = Заменяет запись № { $number }, «{ $title }».
open-that-version = Открыть ту версию
the-feeds-owner-does = Владелец ленты не признаёт эту запись. Её мог отправить похититель секрета.
the-feed-has-shown-two = Лента показала под этим номером две разные записи. Возможно, её секрет украден.

## tables.js

it-has-no-sheets = Листов нет.
sheet-number = Лист { $number }
sheet-is-hidden = (скрыт)
sheets = Листы
this-sheet-is-empty = Этот лист пуст.
the-table = Таблица
rows-from-to = Строки { $first }–{ $last } из { $count }
rows =
    { $count ->
        [one] { $count } строка
        [few] { $count } строки
       *[other] { $count } строк
    }
previous-rows = Предыдущие строки
next-rows = Следующие строки

## unfinished.js

keys-not-copied = Завершённых публикаций, ключ которых не был скопирован за время работы клиента: { $count }.
a-publish-or-post-was = Публикация или запись осталась незавершённой.
the-latest-progress-was-at = Последнее продвижение: { $date }.
forget-all-unfinished-publishing = Забыть все незавершённые публикации?
forget-keys-and-unfinished =
    Забыть { $count ->
        [one] { $count } ключ
        [few] { $count } ключа
       *[other] { $count } ключей
    } и все незавершённые публикации?
forget-keys =
    Забыть { $count ->
        [one] { $count } ключ
        [few] { $count } ключа
       *[other] { $count } ключей
    }?
this-destroys-the-way =
    Это уничтожит доступ к { $count ->
        [one] { $count } ключу
       *[other] { $count } ключам
    }. Без копии ключа никто не сможет получить его файл. Чтобы снова увидеть ключ, опубликуйте тот же файл без изменений — это бесплатно.
its-key-goes-too = Если публикация, которая считается незавершённой, только что закончилась или сделана старой версией Lanternshelf, её ключ тоже пропадёт.
whatever-allowance-was-used = Потраченная квота пропадёт, а повторная публикация того же оплачивается полностью.
unfinished-about = { $size } от { $date } в { $folder }
remove-this-unfinished-save = Удалить это незавершённое сохранение?
remove-it = Удалить
remove = Удалить

## view.js

play = Воспроизвести
view = Посмотреть
read = Читать

## viewer.js

this-file-does-not-end = Этот файл кончается не так, как положено изображению, поэтому оно может быть обрезано.
to-name = на { $name }
fetch-failed-try-again = Загрузка оборвалась на полпути. Повторите.
hide = Скрыть
show-the-source = Показать исходный текст
the-picture = Изображение

## zoom.js

zoom-out = Уменьшить
zoom-in = Увеличить
zoom = Масштаб
full-size = Полный размер
fit = Вписать

## film/outlook.js

film-will-stop = Воспроизведение идёт быстрее, чем возможна загрузка, поэтому будут остановки. Чтобы обойтись без них, сохраните файл; время сохранения — примерно { $time }.
film-needs-pause = Воспроизведение идёт быстрее загрузки. Поставьте на паузу (примерно { $time }), и дальше оно пойдёт до конца без остановок.

## site/holding.js

file-was-set-aside = Файл, который вы запросили раньше, не открыт, потому что вы перешли к другому.
open-it = Открыть его
file-waits-at-the-top = Файл, который вы запросили раньше, ждёт вверху страницы.

## site/keeper.js

cannot-store-now = Этот браузер сейчас ничего не может сохранить. Освободите место или попробуйте не в приватной вкладке.
a-page-on-plain-http = Страница на простом HTTP не может ничего хранить под парольной фразой.
the-client-was-restarted-meanwhile = Клиент за это время перезапустился. Повторите.
too-many-saves-are-kept = Хранится слишком много сохранений.

## site/keeping.js

keep-follows-and-unfinished-saves = Хранить подписки и незавершённые сохранения под парольной фразой
unlock-your-follows-and-unfinished = Разблокировать подписки и незавершённые сохранения
vault-is-kept = Ваши подписки и незавершённые сохранения хранятся
vault-is-made = Теперь ваши подписки и незавершённые сохранения хранятся.
vault-is-unlocked = Ваши подписки и незавершённые сохранения разблокированы.
what-is-on-this-page = Хранимые сохранения прекратятся, а уже полученное будет удалено. Подписки на этой странице останутся, пока вы её не закроете. Всё, что ещё заблокировано, пропадёт навсегда.
delete-the-kept-follows-and-saves = Удалить хранимые подписки и сохранения?

## site/main.js

this-reader-does-not-run = Эта читалка не работает внутри другой страницы. Откройте её в отдельной вкладке.
loading-the-reader = Загрузка читалки…
unfinished-saves-are-lost = Незавершённые сохранения пропадут.
tab-stopped-by-you = Клиент остановлен и больше не расходует трафик. Чтобы продолжить, загрузите страницу снова.
this-stops-the-client = Это остановит клиент во всех вкладках. В следующий раз у вас будут новые входные серверы и не будет мостов, подписок и незавершённых сохранений. История и загрузки браузера не очищаются.
erase-what-this-page = Стереть то, что хранит эта страница?
erase-it = Стереть
the-reader-did-not-load = Читалка не загрузилась. { $reason } Проверьте подключение и загрузите страницу снова.

## site/save-list.js

error-finished-first = Это завершилось раньше, чем удалось отменить.

## site/saves.js

no-room-for-file = В браузере нет места для этого файла. Освободите место или попробуйте не в приватной вкладке.

## site/settings.js

connect-without-your-passphrase = Подключиться без парольной фразы?
enter-it = Ввести её
it-keeps-your-guards = Под ней хранятся ваши входные серверы и мосты. Без неё тот, кто следит за вашим подключением, увидит, что вы подключаетесь к общедоступным серверам Lanternshelf.
this-browser-has-no-bridges = В этом браузере нет мостов под такой парольной фразой. Если не вставить мосты, тот, кто следит за вашим подключением, увидит, что вы подключаетесь к общедоступным серверам Lanternshelf.
cost-of-a-choice = До { $visit } за первые десять минут, плюс { $hourly } в час.
a-photo-takes-about = Одно фото — примерно { $time }.
as-last-time-the-lane = Как в прошлый раз: полоса { $lane }
hourly-cost = { $hourly } в час.
hourly-and-visit-cost = { $hourly } в час, плюс до { $visit } за десять минут.
ask-connect-anew = Подключиться заново?
connect-anew = Подключиться заново
erased = То, что хранила эта страница, стёрто. Чтобы убрать следы с диска, очистите также данные этого сайта в настройках браузера. Чтобы продолжить, загрузите страницу снова.
erasing-refused = Браузер отказался это стереть. Закройте другие вкладки с этой страницей и очистите данные этого сайта в настройках браузера. Чтобы продолжить, загрузите страницу снова.
erased-in-another-tab = То, что хранила эта страница, стёрто в другой вкладке, поэтому эта остановлена. Чтобы продолжить, загрузите страницу снова.
bridges-set-in-another-tab = Вы задали мосты в другой вкладке, поэтому эта остановлена вместе со своими сохранениями. Чтобы продолжить, загрузите страницу снова.

## site/transport.js

tab-crashed = Клиент остановился из-за сбоя в { $place }. Загрузите страницу снова.
too-large-to-play = Этот браузер не может воспроизводить этот файл по мере загрузки, а чтобы сначала загрузить целиком, он слишком велик. Сохраните его и откройте в плеере.
article = Статья

## js/launch.js

the-browser-has-too-little = Браузеру не хватает памяти. Закройте другие вкладки и повторите.

## marks.js

mark-picture = рисунок
mark-background-picture = фоновый рисунок
mark-picture-or-object = рисунок или объект
mark-video = видео
mark-sound = звук
mark-recording = запись
mark-object = объект
mark-shape = фигура
mark-shapes-on-some-slides = фигуры на некоторых слайдах
mark-drawing = графика
mark-diagram = схема
mark-control = элемент управления
mark-unknown-element = неизвестный элемент
mark-link = ссылка
mark-merged-with = объединена с
mark-merged-above = объединена с ячейкой выше
mark-merged-before = объединена с предыдущей ячейкой
mark-unknown-symbol = неизвестный символ
mark-unknown-number = неизвестный номер
mark-hidden-row = скрытая строка
mark-hidden-column = скрытый столбец
mark-hidden-by-its-format = скрыто форматом
mark-deleted = удалено
mark-inserted = вставлено
mark-hidden = скрыто
mark-struck-out = зачёркнуто
mark-hidden-by-its-colour = скрыто цветом
mark-in-white = белым цветом
mark-not-filled-in = не заполнено
mark-lines-joined-by-a-guess = строки соединены по догадке
mark-footnote = сноска
mark-endnote = концевая сноска
mark-note = заметка
mark-marked-note = сноска со знаком
mark-speakers-note = заметка докладчика
mark-comment = комментарий
mark-text-box = надпись
mark-header = верхний колонтитул
mark-footer = нижний колонтитул
mark-header-or-footer = колонтитул
mark-reading = чтение
mark-copy = копия
mark-inner-file = вложенный файл
mark-slide = слайд
mark-chart-not-shown = диаграмма, не показана
mark-object-not-shown = объект, не показан
mark-numbers-not-shown = некоторые номера списков не показаны
mark-another-version = Другая версия этого письма
mark-outside-the-parts = Вне частей письма
header-from = От
header-sender = Отправил
header-reply-to = Ответить
header-to = Кому
header-cc = Копия
header-bcc = Скрытая копия
header-date = Дата
header-subject = Тема
header-keywords = Ключевые слова
header-comments = Заметки
header-starts = Начало
header-resent = { $header } (повторно)
label-text-box = Надпись
label-header-or-footer = Колонтитул
label-attached = Вложение, только в сохранённом файле
label-comment-on = Комментарий к { $cell }
label-at = В { $cell }

## review-words.js

doing-listing = Составление списка
doing-reading = Чтение
doing-comparing = Сравнение
doing-looking-for-secrets = Поиск секретов
doing-looking-for-old-keys = Поиск старых ключей
doing-indexing = Индексация
doing-sorting-the-index = Сортировка индекса
doing-pricing = Расчёт стоимости
doing-checking = Проверка
skipped-excluded = исключено
skipped-hidden = скрытое
skipped-symbolic-link = символическая ссылка
skipped-device = канал, сокет или устройство
skipped-home = домашняя папка клиента с его секретами

## reading/src/refusal.rs

error-key-does-not-open = Ключ повреждён: он не открывает данные, на которые указывает. Попросите ключ ещё раз.
error-file-newer = Для этого файла нужна более новая версия Lanternshelf. Обновите программу.
error-file-malformed = Файл не сходится со своими контрольными суммами. Попросите издателя опубликовать его заново.
error-offline = Нет связи: ни один сервер не отвечает уже 60 с. Проверьте подключение и повторите.
error-busy = Сеть занята: за 60 с она не прислала ничего полезного. Повторите позже.
error-not-found = Файл не найден в этой сети. Убедитесь, что он опубликован именно здесь, или повторите позже.
error-unreachable = Сеть не отвечает: доступно слишком мало серверов с этим файлом. Повторите позже.
error-key-is-for-a-file = Это ключ одного файла, а не папки.
error-no-such-folder = В папке нет такой подпапки. Посмотрите список её файлов.
error-no-base = Основой редакции может быть только папка, опубликованная версией 0.6 или новее. Опубликуйте эту без основы.
error-no-key = Ключ не найден: он начинается с «shelf1». Вставьте ключ целиком.
error-key-damaged = Ключ повреждён: один из символов неверный, пропущен или лишний. Скопируйте ключ заново и вставьте только его.
error-key-newer = Ключ создан более новой версией Lanternshelf. Обновите программу.
error-several-keys = В тексте больше одного ключа. Вставляйте по одному.
error-link-damaged = Путь после ключа повреждён или обрезан. Скопируйте ссылку заново, до её «)».
error-several-links = В тексте ссылки на несколько файлов. Вставляйте по одному ключу или ссылке.
error-no-address = Адрес не найден: адрес ленты начинается с «shelffeed1». Вставьте его целиком.
error-address-damaged = Адрес повреждён: один из символов неверный, пропущен или лишний. Скопируйте его заново.
error-address-newer = Адрес создан более новой версией Lanternshelf. Обновите программу.
error-several-addresses = В тексте больше одного адреса. Вставляйте по одному.
error-too-many-follows = Клиент может быть подписан на 256 лент. Сначала отпишитесь от одной.
error-no-bridge-line = Этот текст не подходит: в нём нет строки моста. Она начинается с «lanternshelf-bridge-1:».
error-too-many-bridges = Этот текст не подходит: в нём больше 64 строк мостов. Достаточно трёх.
error-bridges-lead-nowhere = Ни один из этих мостов не ведёт к входному серверу из вашего файла сети. Возьмите другие мосты или более новый файл сети.
error-no-faster = Собственная полоса этого клиента не медленнее, чем field.
error-not-connected = Клиент не подключён. Повторите, когда он подключится.
error-hold-has-begun = Быстрая полоса уже включена, и досрочное отключение выдаст, когда вы закончили. Чтобы всё же отключить её, остановите клиент.
error-not-a-file = Это папка, а не файл.
error-not-a-folder = Это файл, а не папка и не zip-архив.
error-no-zip = Это не zip-архив, или у него нет конца.
error-zip-cut = Архив обрезан или склеен с другим: в нём есть файлы, которых нет в его оглавлении. Сохраните его целиком.
error-zip-damaged = Архив повреждён, обрезан или является частью многотомного.
error-zip-overlaps = Архив отклонён: его файлы перекрываются, как в zip-бомбе.
error-zip-too-large = В архиве больше 500 000 элементов или больше 64 МиБ имён. Сохраните его целиком.
error-zip-too-deep = Это вложено более чем в 4 архива. Сохраните самый внутренний целиком.
error-no-index = У этой публикации нет поискового индекса. Он есть только у папок, опубликованных версией 0.6 или новее.
error-too-many-unchecked = Больше 1000 файлов не удалось проверить на эту фразу. Ищите её слова.
error-query-empty = Введите слово или число. Знаки и пунктуация не ищутся.
error-query-too-long = В запросе может быть не больше 64 слов и 1000 байт.
error-query-wildcard = Знаки *, ? и ~ не поддерживаются, потому что ищутся только целые слова. Укажите каждое написание, например: Орлов OR Орлова.
error-query-exclusion = NOT и минус не исключают слова из поиска. Чтобы искать их как есть, возьмите их в кавычки.
error-query-nearness = Поиск близко стоящих слов не поддерживается. Введите просто слова или фразу в кавычках.
error-query-brackets = Скобки не поддерживаются. OR соединяет соседние слова или фразы, например: взятка Орлов OR Берг.
error-index-malformed = Поисковый индекс опубликован в повреждённом виде.
error-index-newer = Для поискового индекса нужна более новая версия Lanternshelf.
error-words-too-common = Эти слова есть в слишком многих файлах, чтобы искать их вместе. Уберите некоторые.
error-unknown-kind = Файл такого типа нельзя показать здесь. Сохраните его и откройте без интернета.
error-document-damaged = Это нельзя показать: файл повреждён, требует пароль или не соответствует своему имени.
error-document-too-much = Это нельзя показать: файл слишком велик или сложен. Сохраните его и откройте без интернета.
error-no-such-attachment = В письме нет такого вложения.
error-no-document-worker = На этом компьютере нельзя безопасно показывать документы. Перезапустите клиент.
error-article-too-long = Это слишком длинно для показа как статьи: предел — 4 МБ.
error-article-too-deep = Это нельзя показать как статью: больше 100 уровней вложенности.
error-article-parts = Это нельзя показать как статью: больше 200 000 частей.
error-article-links = Это нельзя показать как статью: больше 5000 ссылок и изображений.
error-article-cells = Это нельзя показать как статью: в таблицах больше миллиона ячеек.
error-article-too-complex = Это слишком сложно для показа как статьи.
error-no-article-worker = На этом компьютере нельзя безопасно показывать статьи. Перезапустите клиент.
error-pdf-damaged = Это нельзя показать здесь: файл повреждён или это не PDF.
error-pdf-locked = Этот PDF требует пароль. Сохраните его и откройте без интернета в другой программе.
error-no-such-page = В этом PDF нет такой страницы.
error-page-too-much = Эта страница слишком велика или сложна для показа здесь. Попробуйте другую или сохраните файл.
error-pdf-not-arrived = Эта часть PDF ещё не получена.
error-no-pdf-worker = На этом компьютере нельзя безопасно показывать PDF. Перезапустите клиент или сохраните файл.
error-bridge-damaged = Этот текст не подходит: строка моста № { $number } обрезана или изменена. Скопируйте её заново.
error-bridge-version = Этот текст не подходит: строка моста № { $number } — для другой версии Lanternshelf.
error-no-such-path = В публикации нет файла или папки «{ $name }».
error-too-large-to-read = Файл «{ $name }» нужно читать целиком, а он больше 128 МиБ. Сохраните его и откройте в другой программе.
error-zip-encrypted = Файл «{ $name }» требует пароль. Сохраните архив целиком и откройте в другой программе.
error-zip-mismatch = Файл «{ $name }» повреждён: он не сходится с контрольной суммой или размером в архиве.
error-folder-newer = Папка создана более новой версией Lanternshelf.
error-folder-malformed = Список файлов папки повреждён.
error-folder-false-count = В списке файлов папки не сходятся количества или размеры.
error-folder-bad-name = Одно из имён в папке пустое, длиннее 255 байт или может вести за её пределы.
error-folder-collision = Два имени в папке совпадают или идут не по порядку.
error-folder-long-path = Один из путей в папке длиннее 2048 байт.
error-folder-too-large = В папке больше 10 000 000 элементов или больше 512 МиБ имён.
error-bad-folder = Эту папку нельзя сохранить или показать; сообщите тому, кто её опубликовал: { $reason }
error-output = Не удаётся сохранить файл: { $reason }.
error-zip-false-count = Архив отклонён: заявлено элементов — { $said }, а есть { $found }.
error-zip-bad-name = Архив отклонён: имя «{ $name }» пустое, слишком длинное или ведёт за его пределы.
error-zip-duplicate = Архив отклонён: в нём два элемента с именем «{ $name }».
error-zip-bomb = Отклонено как zip-бомба: { $packed } байт распаковались бы в { $size }.
error-zip-method = Файл «{ $name }» сжат методом { $method }, который здесь не распаковать. Сохраните архив целиком и откройте в другой программе.
error-inexact-attachment = Это вложение нельзя извлечь точно: { $reason } Сохраните письмо целиком.
error-inexact-message = Это нельзя извлечь точно: { $reason } Сохраните почтовый ящик целиком.
error-mail-cut = письмо обрывается внутри него.
error-mail-encoding = его кодировка повреждена.
error-mail-unknown-encoding = его кодировка неизвестна.
error-mail-headers = его заголовки повреждены.
error-mail-piece = в письме только его часть или указание, где оно лежит.
error-mailbox-bounds = неясно, где письмо начинается и кончается.
error-mailbox-quoting = неясно, добавил ли ящик «>» перед «From».

## reading/src

error-not-understood = Клиент не понял запрос. Откройте страницу заново.
error-too-large-in-zip = Файл больше 128 МиБ нельзя извлечь из архива здесь. Сохраните архив целиком.
error-no-such-file = В папке нет такого файла.
error-item-closed = Это было закрыто. Вставьте ключ ещё раз.
error-too-many-keys = Здесь больше 1000 ключей. Вставьте меньше.
error-no-article = Это не статья.
error-no-article-file = Это не изображение и не таблица стилей, пригодные для статьи.
error-none-followed = Ни одна подписка не добавлена. Адрес { $place } из { $count }: { $reason }
error-shorter-than-listed = Публикация короче, чем сказано в её списке файлов.
error-summary-outdated = Эта сводка устарела. Выберите файл снова.
warning-renamed = { $name } как { $saved }
warning-more-renamed = и ещё { $count }

## web/src

error-link-used = Эта ссылка уже использована или устарела. Чтобы получить новую, выполните `lanternshelf open`.
error-one-more-key = Ничего не забыто, потому что теперь пропал бы ещё один ключ.
error-cannot-open = Не удаётся открыть { $path }: { $reason }.
error-choose-a-folder = Это не папка. Выберите другую.
error-key-can-be-made = Этот компьютер всё ещё может создать тот ключ заново, потому что заметки о публикации заняты или не удаляются. Повторите позже.
error-transfers-full = Список передач заполнен. Уберите некоторые.
error-name-is-taken = Слишком много файлов с таким именем. Сохраните в другую папку.
error-transfer-gone = Этой передачи больше нет в списке.
error-overtaken = После остановки это было опубликовано или забыто, поэтому продолжение заново оплатит всё целиком. Если вы этого хотите, проверьте снова.
error-kept-short-passphrase = В парольной фразе должно быть не меньше 8 символов. Возьмите несколько слов.
error-kept-wrong-passphrase = Парольная фраза неверна, или файл хранимых подписок повреждён.
error-kept-locked = Хранимые подписки заблокированы. Сначала введите их парольную фразу.

## src/failure.rs

error-network-file = В этой копии читалки повреждён файл сети: { $reason }.
error-no-web-address = Ни у одного входного сервера этой сети нет веб-адреса. Используйте мост или установленную программу.
error-foreign-bridges = Ни один из этих мостов не ведёт к входному серверу этой сети.
error-no-bridges = Хранимых мостов нет.
error-short-passphrase =
    Наименьшая длина парольной фразы — { $count ->
        [one] { $count } символ
        [few] { $count } символа
       *[other] { $count } символов
    }.
error-wrong-passphrase = Входные серверы этого браузера хранятся под другой парольной фразой.
error-storage-damaged = То, что хранит этот браузер, повреждено. Очистите данные этой страницы, чтобы получить новые входные серверы.
error-no-storage = Этот браузер сейчас ничего не может сохранить. Продолжайте без парольной фразы и вставьте мосты, если они есть.

## client/src/status

warning-small-network =
    Эта сеть из { $count ->
        [one] { $count } сервера
       *[other] { $count } серверов
    } слишком мала или слишком закрыта, чтобы в ней скрыться. Не полагайтесь на неё ради анонимности.
warning-few-in-network = Этой сетью пользуется слишком мало людей, чтобы скрыть запрос при запуске: тот, кто следит за вашей линией и держит сервер, может сопоставить его с вашим запуском. Подождите несколько минут, прежде чем открывать что-то рискованное.
warning-few-on-paths = Вашими путями пользуется слишком мало людей, чтобы скрыть запрос при запуске: тот, кто следит за вашей линией и держит сервер, может сопоставить его с вашим запуском. Подождите несколько минут, прежде чем открывать что-то рискованное.
warning-few-bridges = Мало мостов: ваши ведут менее чем к трём входным серверам, поэтому одна блокировка или сбой может оставить вас без связи. Возьмите ещё, у других добровольцев.
warning-clock = Неверные часы: дата на этом устройстве расходится с датой распорядителей. Установите дату и время; если они верны, устарел ваш список серверов — возьмите новый файл сети.
warning-no-bbr = TCP BBR здесь не разрешён, поэтому быстрые соединения могут рваться на путях с потерей пакетов. В Linux задайте net.ipv4.tcp_congestion_control=bbr через sysctl.
warning-stale-pass = Сеть не принимает этот пропуск. Попросите у распорядителя действующий.
warning-nothing-has-come = Уже 60 с ничего не приходит. { $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = Нет связи: клиент запущен без сети, поэтому доступны только хранимые материалы. Чтобы подключиться, остановите его и запустите снова.
warning-no-room-for-field = Серверам или вашему подключению не хватает ёмкости для полосы field, поэтому передачи пока идут медленнее. Клиент повторит попытку в течение десяти минут.
warning-no-room-for-lane = Сеть занята: на серверах нет места для этой полосы, а быстрые полосы уступают читателям. Повторите позже или выберите полосу помедленнее.
warning-no-room = Сеть занята: на серверах нет места для новых клиентов. Повторите позже.
warning-lowered = Серверам не хватает ёмкости, поэтому клиент пока работает медленнее. Он сам вернётся к своей скорости.
warning-no-path = Нет связи: подключение работает и входной сервер отвечает, но ни один сервер за ним — нет. Повторите позже; если не пройдёт, сообщите распорядителю.
warning-tab-unanswered = Нет связи: ни один сервер сети не отвечает. Если другие сайты работают, Lanternshelf здесь, возможно, заблокирован: используйте мосты. Иначе повторите позже или возьмите более новую копию этой страницы.
warning-guards-gone = Нет связи: входные серверы из вашего файла сети исчезли или изменились, либо что-то отклоняет подключения к ним. Повторите позже или возьмите более новый файл сети. Мосты, прокси или новая домашняя папка тоже дадут клиенту другие входные серверы.
warning-other-version = Нет связи: на серверах сети другая версия Lanternshelf, несовместимая с этой. Если их обновляют, повторите позже; или установите их версию.
warning-obstructed = Нет связи: { $obstacles }
warning-no-bridge-answers = Нет связи: ни один мост не отвечает. Если подключение работает, они, возможно, здесь заблокированы — возьмите другие.
warning-proxy-unanswered = Нет связи: ни один входной сервер не отвечает через прокси. Проверьте, работает ли прокси; если да, возьмите более новый файл сети.
warning-no-guard-answers = Нет связи: ни один входной сервер не отвечает. Если подключение работает, сеть здесь может быть заблокирована (используйте мосты или прокси, например Tor) или ваш файл сети устарел. Если не работают все входные серверы этого клиента, другие ему дадут мосты, прокси или новая домашняя папка.
warning-slow-line = Подключение слишком медленное: полосе { $lane } постоянно нужно { $needs }, а это подключение даёт меньше, поэтому передачи зависают или срываются. { $step }
warning-lane-needs = { $down } на приём и { $up } на отдачу
warning-lane-offer = полосе { $lane }, которой нужно { $needs }
warning-two-slower-lanes = Остановите клиент и запустите его на { $first }, или на { $second }, либо найдите подключение побыстрее.
warning-slower-lane = Остановите клиент и запустите его на { $offer }, либо найдите подключение побыстрее.
warning-no-slower-lane = Менее требовательных полос нет, поэтому нужно подключение побыстрее.

## net/src/obstacle.rs

warning-website-unreachable = Сайт входного сервера недоступен.
warning-website-misleads = Сайт входного сервера отвечает, но не ведёт к самому серверу.
warning-no-https = У входного сервера или моста нет публичного адреса HTTPS.
warning-bridge-unreachable = Мост { $site } недоступен.
warning-bridge-fails = Мост { $site } недоступен: { $reason }.
warning-bridge-silent = Мост { $site } не отвечает.
warning-bridge-misleads = Мост { $site } отвечает, но не ведёт к своему входному серверу.
warning-no-ipv4 = У этого компьютера нет маршрута к адресам IPv4 — ни напрямую, ни через NAT64.

## web/src/notices/saving.rs

error-save-exists = { $path } уже существует. Переместите его или сохраните под другим именем.
error-save-bad-name = Этот диск не допускает имя { $path }. Сохраните под другим.
error-save-no-such-entry = В папке нет такого файла или подпапки. Посмотрите список её файлов.
error-save-deleted = Полученная часть { $path } удалена или перемещена. Загрузите заново.
error-save-in-use = Это уже загружается в то же место. Дождитесь конца или остановите загрузку.
error-save-too-large = Не удаётся сохранить { $path }: этот диск не принимает такие большие файлы. Сохраните на другой диск.
error-save-silent-disk = Не удаётся сохранить { $path }: диск не отвечает. Подключите его снова или сохраните на другой.
error-save-disk-full = Диск заполнен: не удаётся сохранить { $path }: { $reason }. Освободите место или сохраните на другой диск.
error-save-disk = Не удаётся сохранить { $path }: { $reason }. Сохраните в папку, доступную вам для записи.
error-folder-unsaved = Эту папку нельзя сохранить; сообщите тому, кто её опубликовал: { $reason }
error-zip-part-unsaved = Эту часть архива нельзя сохранить как папку: { $reason } Сохраните её файлы по одному.
error-kept-garbled-passphrase = Часть букв парольной фразы потерялась по пути. Наберите её или передайте в UTF-8.
error-kept-newer = Подписки сохранены более новой версией Lanternshelf. Обновите программу.
error-kept-too-large = Хранимые материалы могут занимать не больше 1 ГиБ.
error-kept-follows-file = Не удаётся использовать файл хранимых подписок: { $reason }.
error-kept-stories-file = Не удаётся использовать kept-stories, файл хранимых материалов: { $reason }.
error-kept-unsaved = Это действует только до остановки клиента, если позже не удастся сохранить: { $reason }.

## client/src/wallet

pass-nothing-drawn = за этот период ничего не получено
pass-left = осталось { $left } из { $total } до { $date }
pass-left-at-most = осталось не больше { $left } из { $total } до { $date }
pass-coming = { $left }, из них { $amount } ещё в процессе получения
pass-held = { $left }. Ещё { $amount } отложено на незавершённую публикацию
pass-cost = Стоимость: { $due } из квоты.
pass-cost-leaves = Стоимость: { $due } из квоты, останется { $left }.
pass-cost-paid = { $cost } Остальные { $paid } оплачены прошлой попыткой.
pass-cannot-pay = Оплатить нельзя: { $reason }
pass-take-care = Осторожно: { $reason }
pass-clock-hours-ahead = Часы этого компьютера спешат на { $count } ч по сравнению с часами распорядителей. Установите дату и время.
pass-clock-days-ahead = Часы этого компьютера спешат на { $count } дн. по сравнению с часами распорядителей. Установите дату и время.
pass-some-stands-out = { $amount } из квоты будет выделяться: один из распорядителей её не подписал. Сервер мог бы понять, что у всего оплаченного ею один издатель. Клиент спросит снова в течение десяти минут; если это не пройдёт, сообщите распорядителю.
pass-spending-stands-out = { $amount } из того, что будет потрачено, будет выделяться: один из распорядителей её не подписал. Сервер мог бы понять, что у всего оплаченного ею один издатель. Клиент спросит снова в течение десяти минут; если это не пройдёт, сообщите распорядителю.
pass-stands-out = Нужная для этого квота будет выделяться: один из распорядителей её не подписал. Сервер мог бы понять, что у всего оплаченного ею один издатель. Клиент спросит снова в течение десяти минут; если это не пройдёт, сообщите распорядителю. Затем повторите. Чтобы всё же потратить её, начните заново и согласитесь с предупреждением или добавьте --stand-out.
pass-needed-by-others = Остаток квоты нужен другим идущим публикациям.
pass-still-drawing = Квота пропуска ещё не получена или нужна другим публикациям. Оставьте клиент работать и повторите позже.
pass-wait-or-ask = Дождитесь её обновления или попросите распорядителя увеличить её, а затем проверьте. Идентификатор пропуска: { $id }.
pass-too-little = От квоты пропуска осталось { $left }, а нужно { $cost }. { $reason }
pass-too-little-unheld = От квоты пропуска осталось { $left }, а нужно { $cost }. Ещё { $held } ушло на незавершённую публикацию. { $reason }
pass-rest-not-granted = Этот пропуск приняло слишком мало нынешних распорядителей, чтобы подписать ещё { $amount } квоты. Обратитесь к распорядителю.
pass-not-granted = Распорядители не дают этому пропуску квоты: он остановлен или его приняли слишком немногие. Обратитесь к распорядителю.
pass-rest-unanswered = Ответило слишком мало распорядителей, чтобы получить ещё { $amount } квоты. Оставьте клиент работать: он повторит в течение десяти минут.
pass-unanswered = Ответило слишком мало распорядителей, чтобы получить квоту пропуска. Оставьте клиент работать: он повторит в течение десяти минут.
pass-wrong-date = Дата на этом компьютере намного опережает списки распорядителей, поэтому квоту не получить. Исправьте дату; если она верна, отвечает слишком мало распорядителей.
pass-unsaved = Квоту не удаётся сохранить в домашней папке клиента, поэтому она не выдаётся и не тратится. Освободите место на диске и проверьте права на запись.
pass-spent-by-a-copy = Копия этой домашней папки потратила не меньше { $amount } её квоты, как бывает после восстановления из резервной копии. Если восстановления не было, сообщите распорядителю.
pass-drawn-elsewhere = Другая домашняя папка с тем же пропуском получила { $amount } его квоты. Если это не вы, сообщите распорядителю; если вы, попросите по пропуску на каждую.
pass-tokens-refused = Серверы раз за разом отклоняют жетоны пропуска: возможно, устарели дата компьютера или список распорядителей. Проверьте дату, оставьте клиент работать и повторите позже.
pass-tokens-unchecked = Ни один сервер не сообщил, действительны ли ещё жетоны пропуска, поэтому больше их не тратили. Проверьте подключение и повторите позже.
pass-tokens-unsaved = Не удаётся сохранить жетоны пропуска в домашней папке клиента, освободите там место: { $reason }.

## web/src/notices/publishing.rs

error-ask-for-a-pass = Для публикации нужен пропуск. Попросите его у распорядителя.
error-bad-base = Не удаётся использовать прежнюю редакцию: { $reason }
error-neither-file-nor-folder = Это не файл и не папка. Выберите другое.
error-publish-no-pass = Для публикации нужен пропуск. Запустите клиент с --pass FILE.
error-publish-pass-refused = Сеть отклонила пропуск: он отозван или неизвестен. Попросите у распорядителя новый.
error-publish-no-witnesses = Отвечает слишком мало серверов, чтобы проверить жетоны пропуска. Повторите позже.
error-publish-network-full = Сеть заполнена: на её серверах нет для этого места. Сообщите распорядителю. Отправленная часть оплачена, но зачтётся только при повторной публикации того же файла.
error-publish-room-taken = Сеть занята: она почти заполнена, и оставшееся место заняли другие публикации. Повторите через минуту: уже отправленная часть файла повторно не оплачивается.
error-publish-reclaimed = Часть отправленного пропала: в сети мало места или она только что потеряла много серверов. Опубликуйте снова.
error-publish-busy = Сеть занята: за 60 с она ничего не приняла. Повторите позже.
error-publish-unreachable = Сеть не отвечает: доступно слишком мало её серверов. Повторите позже.
error-publish-unseeded = Сеть не дала хранимых данных, с которыми можно смешать файл. Попросите распорядителя заполнить её начальными данными.
error-publish-one-courier = Работает только один из курьеров сети, а чтобы опубликовать и не оказаться помеченным, нужны два. Сообщите распорядителю или повторите позже.
error-publish-few-receipts = Слишком мало серверов дало расписки, поэтому файл не сохранён. Повторите позже: уже отправленная часть файла повторно не оплачивается.
error-publish-old-servers = На серверах сети старая версия, которая не может проверить, что файл сохранён. Попросите распорядителя обновить их: уже отправленная часть файла повторно не оплачивается.
error-under-way = Это уже публикуется. Дождитесь конца или отмените.
error-publish-cost-rose = Ничего не опубликовано, потому что стоимость выросла: прошлую попытку за это время завершили или забыли. Опубликуйте снова, чтобы получить новую сводку.
error-publish-other-content = Прошлая попытка отправила другое содержимое, и продолжить её нельзя. Опубликуйте снова.
error-publish-too-large = Публикация вмещает до 4 ТиБ. Публикуйте частями поменьше.
error-publish-base-lost = Части прежней редакции больше нет в сети. Опубликуйте без основы.
error-publish-long-name = Имя длиннее 1024 байт. Переименуйте.
error-publish-unread = Не удаётся прочитать то, что нужно опубликовать: { $reason }.
error-publish-no-record = Не удаётся вести запись, позволяющую продолжить публикацию: { $reason }.
error-stopped-part-way = { $reason } На это потрачено не меньше { $amount } квоты. Повтор оплатит только остаток, если отправленное не изменилось.
error-source-unreadable = Не удаётся прочитать { $path }: { $reason }. Проверьте путь и права доступа.
error-source-changed = { $path } изменился после выбора, поэтому ключа нет. Опубликуйте снова, когда он будет готов.
error-source-removed = { $path } перемещён или удалён после выбора, поэтому ключа нет. Опубликуйте его с нового места или обойдитесь без него.
error-source-secret = { $path } содержит один из секретов самого Lanternshelf, а они никогда не публикуются. Исключите его.
error-source-unsearched = { $path } не удалось до конца проверить на секреты самого Lanternshelf, поэтому ключа нет. Возможно, в нём повреждённый архив: распакуйте его и опубликуйте содержимое. Или повторите — с файлом, если это был канал.
error-source-home = { $path } — домашняя папка клиента, и её секреты могут вас выдать. Выберите другую папку.
error-source-holds-key = В { $path } есть ключ. Ключ прежней редакции открывает всё, что вы удалили или изменили, поэтому исключите его. Если он от другого материала, публикуйте с --allow-keys-in и путём этого файла или '*' для канала.
error-source-folder = Не удаётся опубликовать { $path }: { $reason } Публикуйте частями поменьше.
error-bad-pattern = Не удаётся использовать шаблон исключения: { $reason }.
error-long-patterns = Шаблонов слишком много или они слишком длинные. Сократите их, заменив различия на `*`.
error-pattern-inside = Шаблон «{ $pattern }» не может исключить то, что внутри { $path }: он уходит целиком или никак. Удалите это из него, исключите его весь или укажите только нужные пути.
error-pattern-unlisted = Шаблон «{ $pattern }» не может исключить то, что может быть внутри { $path }: это архив с нечитаемым списком, или такой архив лежит в нём. Распакуйте или исключите его. Чтобы отправить целиком, запишите шаблон как «{ $whole }».
error-source-no-editions = Новой редакцией может быть только папка. Опубликуйте это без основы.
error-source-unindexed = Не удаётся построить поисковый индекс в { $path }: { $reason }. Освободите место или публикуйте без индекса.
error-not-cleaned = { $path } не очищен: { $reason }.
error-none-cleaned = В { $path } нет файлов, которые удалось бы очистить.
error-clean-other-format = это не JPEG, PNG, WebP, HEIC, MP4 или MOV
error-clean-damaged = он повреждён или обрезан
error-clean-too-large = его часть слишком велика
error-clean-unlisted = он закодирован в «{ $name }», где могут быть сведения. Преобразуйте его и очистите результат
error-clean-layout = у него необычная структура. Преобразуйте его и очистите результат
error-clean-broke-off = его чтение оборвалось
error-clean-still-holds = в его копии осталось бы: { $left }
error-clean-needs-recoding = в нём есть изображение или звук, которые убирает только перекодирование: { $hidden }. Выполните `{ $command }`, указав нужную длительность, и очистите результат
error-clean-changed = он изменился во время чтения
error-clean-not-a-file = это ссылка или специальный файл

## web/src/notices/posting.rs

error-post-title = В заголовке должно быть что-то видимое и не больше 1000 байт.
error-post-secret-in-title = В заголовке один из секретов самого Lanternshelf, а они никогда не отправляются. Выберите другой.
error-post-copies = У материала может быть от 1 до 24 копий.
error-post-no-such-entry = На отвечающих серверах в ленте нет записи { $entry }. Если она была подтверждена, повторите позже.
error-post-shared-number = Этот номер у нескольких записей, поэтому ничего не отправлено. Укажите, какую вы исправляете: { $choices }. Предпросмотр покажет заголовок выбранной.
error-post-choice = { $entry }
error-post-choice-correction = { $entry } (исправление { $old })
error-post-either = { $first } или { $second }
error-post-outdated = Запись { $entry } уже исправлена, поэтому ничего не отправлено. Последняя версия материала — запись { $newest }. Чтобы изменить её, отправьте исправление записи { $newest }.
error-post-tangled = Это уже запись { $entry }, но у ленты слишком много ветвей, чтобы это подтвердить. Следующая новая запись объединит их.
error-post-contested = Это уже запись { $entry }, но тот же номер есть у другой записи, и подтверждена могла быть она, поэтому ничего не отправлено. Если для этой номер не был показан, отправьте её как исправление записи { $entry }.
error-post-gap = Часть записей ленты до № { $entry } сейчас не читается, поэтому ничего не отправлено: эта могла бы повторить одну из них или отменить исправление. Повторите позже. Если они утеряны и вы знаете, что запись новая, добавьте --despite-gaps.
error-post-fewer-copies = Это уже запись { $entry }, с меньшим числом копий. Чтобы добавить копии, отправьте её как исправление той записи.
error-post-corrected = Это уже запись { $entry }, и её исправляет запись { $by }, поэтому ничего не отправлено. Чтобы вернуть её, отправьте её как исправление записи { $by }.
error-post-maybe-corrected = Запись { $entry } показана как исправленная записью { $by }, которая может относиться к другому материалу, поэтому ничего не отправлено. Если материал тот же, исправьте запись { $by }. Если нет, отправьте это как исправление записи { $own }.
error-post-closed = Лента закрыта. Создайте новую.
error-post-spoiled = Кто-то ещё, у кого есть секрет ленты, сделал её непригодной. Закройте её и создайте новую.
error-post-newer = Последней в ленту писала более новая версия Lanternshelf. Обновите программу.
error-post-no-quorum = Отвечает слишком мало серверов сети, поэтому ничего не отправлено. Повторите позже.
error-post-unread = Последние записи ленты сейчас не читаются. Повторите.
error-post-contended = В эту ленту пишет слишком много машин, поэтому ничего не отправлено. Повторите.
error-post-full = На серверах нет места для ещё одной ленты или для новых копий в этой. Сообщите распорядителю.
error-post-unconfirmed = Серверы её не подтвердили, но она ещё может появиться. Отправьте то же самое снова: дважды ничего не добавится.
error-post-story = Не удаётся прочитать материал: { $reason }
error-bad-label = Запись называют по номеру или в виде 2-9f03c1aa, если номер у двух общий.
error-no-feed-secret = Это не секрет ленты: он начинается с «shelfsecret1».
error-feed-secret-damaged = Секрет ленты повреждён: один из знаков неверен или пропущен. Скопируйте его снова.
error-feed-secret-newer = Секрет ленты создан более новой версией Lanternshelf. Обновите программу.
error-feed-name = В названии ленты должно быть что-то видимое и не больше 160 байт.
error-secret-in-feed-name = В названии один из секретов самого Lanternshelf, и его увидели бы все читатели. Выберите другое.
error-feed-name-taken = Слишком много файлов с таким именем. Выберите другую папку.
error-feed-file-exists = { $path } уже существует и оставлен как есть. Выберите другое имя.
error-feed-file-unwritten = Не удаётся записать { $path }: { $reason }.
error-bad-feed-file = Не удаётся использовать { $path } как ленту: { $reason }
error-feed-is-no-file = Не удаётся использовать { $path } как ленту: это не файл.
