### Chinese, in simplified characters. Model-translated from en.ftl, and not checked by a person.

## index.html

publishing-takes-a-pass = 发布需要通行证，由网络管理人发给记者。如果你有通行证，请停止客户端并运行 { $command }。
files-that-may-hold-keys = 允许包含其他报道密钥的文件（{ $option }），每行一个
your-lane = 你的通道：{ $lane }
monthly-cost = 每月 { $size }
post-tab = 发帖
cost-of-each-hour = 即客户端每运行一小时用 { $size }，无论你是否获取内容，另加数据包头。正是这种平稳的流量隐藏了你。
cost-of-a-visit = 快速访问在客户端运行的头十分钟最多用 { $size }，无论你是否阅读；一天最多用这个数的五倍。
steady-turns-it-off = { $command } 可将其关闭。
with-a-pass-they-always-can = 使用通行证或 { $option } 时，它们随时都能做到，所以请在两者都没有的主目录中阅读。
how-to-change-lane = 要更改，请停止客户端并运行 { $command }。
bridges-count-from-next-start = 这从下次启动起生效：请停止客户端并运行 { $command }。
language = 语言
what-to-do = 该怎么做
feeds = 频道
search-titles = 搜索标题
keys-in-the-message = 消息中的密钥
change-where-files-are-saved = 更改文件保存位置
this-publication = 本出版物
viewer = 查看器
the-way-to-this-folder = 此文件夹的路径
files = 文件
how-far-this-step = 此步骤的进度
preview = 预览
the-feeds-entries = 频道的帖子
bridges = 网桥
in-this-folder = 此文件夹中
model-translated = 本页面由语言模型翻译，未经人工核对。如有疑问，请以英文为准。
the-up-and-down-arrow = 用上下方向键在各行之间移动。
stay-on-this-lane = 留在此通道
stories = 报道
get-a-file = 获取文件
publish = 发布
follow-feeds = 关注频道
paste-a-feeds-address = 粘贴一个频道地址，或整个列表
follow = 关注
kept-follows-and-stories = 保留的关注和报道加密存放在这台电脑上，可离线阅读。你打开过哪些报道不会被记录。
passphrase = 口令
the-same-again = 再输入一次
disk-space-for-stories = 用于报道的磁盘空间（MB）
all-of-it-is-taken = 这些空间会一次占满，因此其大小不会泄露任何信息。保留的是最新的报道。设为 0 则只保留标题。
delete-what-is-kept = 删除保留的内容
stories-from-the-feeds = 你关注的频道的报道会代替填充数据提前送达，无需你请求。打开已送达的报道不用等待，网络上也没有人能看到。
mark-all-as-read = 全部标为已读
copy-its-address = 复制其地址
unfollow = 取消关注
back-to-the-list = ← 返回列表
paste-a-key = 粘贴密钥，或包含密钥的整条消息
look-up = 查找
cancel-the-look-up = 取消查找
a-key-is-a-long = 密钥是以“shelf1”开头的一长串代码，可打开一个文件或文件夹。它由文件的发布者提供，常常包含在链接里。
size = 大小
saves-in = 保存位置
change = 更改
copy-link = 复制链接
try-another-copy = 尝试另一个副本
close = 关闭
download-with-the-browser = 用浏览器下载
search-the-text = 搜索正文
find-names = 查找名称
try-again = 重试
you-will-see-what = 在发送任何内容之前，你会先看到将要发送什么，以及它可能暴露什么。
check-for-a-raise = 查看额度是否提高
options = 选项
leave-out-these-names = 排除这些名称或模式，每行一个
include-hidden-files = 包含隐藏文件
index-the-text = 为正文建立索引，方便读者搜索
for-a-new-edition = 如为新版，请填上一版的密钥。你只需为变动的部分付费
review-with-these-options = 按这些选项检查
choose-a-file-or-folder = 选择文件或文件夹
before-you-publish = 发布之前
use-a-copy-without-positions = 使用不含位置、姓名、设备和时间的副本
publish-for-good = 永久发布
cancel = 取消
a-feed-brings-your-stories = 频道把你的报道送到关注者手中，并证明它们出自你。它也会把这些报道彼此关联起来。
choose-a-feeds-secret-file = 选择频道的秘密文件
make-a-new-feed = 新建频道
the-name-that-followers-see = 关注者看到的名称
choose-where-to-keep-it = 选择存放位置
its-address-for-readers = 给读者的地址
list-its-entries-to-correct = 列出帖子以便更正
do-not-correct-it = 不更正
title = 标题
the-storys-key = 报道的密钥
the-number-that-it-corrects = 要更正的帖子编号（如有）
copies = 副本数
more-copies-make-a-story = 副本越多，越难通过查封服务器来封杀报道。每个副本都会把报道和频道页面再发布一次。发帖前你会看到全部费用。
post = 发帖
transfers = 传输
transfers-outlast-the-tab = 关闭此标签页后传输仍会继续。
a-saved-document-can-contact = 保存的文档在其他程序中打开时可能会连接互联网，所以可疑的文档请断网后再打开。
unfinished-saves = 未完成的保存
these-are-pieces-of-documents = 这些是存放在隐藏文件夹中的文档片段。要完成某一项，请粘贴其密钥并重新保存。
unfinished-publishing = 未完成的发布
the-client-keeps-no-file = 客户端不保留文件名。要完成发布或再次查看密钥，请重新选择同一文件或重新发帖。已上传的部分不会重复收费，除非文件此后被修改或移动过。
forget-it = 忘掉它
outside-a-fast-visit-two = 在快速访问之外，两台服务器若比对各自所见，就能把你和某个文件关联起来。
other-lanes = 其他通道
lane = 通道
speed = 速度
a-month = 每月
a-rare-lane = 少有人用的通道，可供藏身的人群也更小。
stop-the-client = 停止客户端
you-connect-only-through-bridges = 你只通过网桥连接。
blocked-or-watched-use-bridges = 被封锁或被监视？请使用网桥
a-bridge-is-an-unlisted = 网桥是未公开的入口，看起来像普通网站。请从不同的志愿者那里获取三个。
paste-all-of-your-bridges = 粘贴你所有的网桥行
use-these-bridges = 使用这些网桥
use-none = 不使用网桥
what-others-can-see = 别人能看到什么
whoever-watches-your-connection = 监视你网络连接的人
sees-that-you-run-lanternshelf = 能看到你在使用 Lanternshelf、用哪个通道以及何时使用。
your-proxy-may-disguise-that = 你的代理也许能掩盖这一点。
they-cannot-tell-whether = 他们无法知道你是否在获取内容，也不知道获取的是什么。
one-volunteers-server = 单个志愿者的服务器
knows-your-address = 要么知道你的 IP 地址，要么知道文件，绝不会两者都知道。位于你路径两端的两台服务器若相互串通，就能把两者关联起来，还能得知你关注了什么。
whoever-searches-this-computer = 搜查这台电脑的人
finds-the-files = 会找到你保存的文件。Lanternshelf 不存储密钥和历史记录；关注和报道只在你选择保留时才加密存储。
whoever-watches-sees-when = 监视者能看到你何时启动。如果你恰好在某条消息曝出时启动，他们就能猜到原因。
path = 路径
go = 前往
up = 上一级
choose-this-folder = 选择此文件夹

## site/parts.html

needs-script = 此阅读器需要 JavaScript 和 WebAssembly。请为本页面开启它们，或安装 Lanternshelf 程序，它的命令不需要这两者。
needs-web-assembly =
    此阅读器需要 WebAssembly，但本浏览器不支持或已将其关闭。
    请更新浏览器或换一个。Tor 浏览器仅在“标准”级别允许它，锁定模式仅对你排除的网站允许它。
    如果你需要这些保护，请保留它们，改为在电脑上安装 Lanternshelf 程序。
copy-that-needs-no-trust = 想要一份无需这种信任的副本，请保存{ $file }，按读者指南用你从可信的人那里得到的网络签名密钥验证它，再从本机打开。或者安装 Lanternshelf 程序。
the-reader-as-one-file = 单文件版阅读器
read-without-showing-what = 阅读，而不暴露你在读什么
this-page-fetches-news-documents = 本页面从志愿者运营的网络获取新闻、文档和影片。免费，无需账号。
your-phone-company-or-wi = 你的运营商或 Wi-Fi 的主人能看到你在使用 Lanternshelf，但看不到你在读什么。
to-hide-that-it-uses = 为了隐藏你在读什么，页面只要开着就会消耗流量，即使你什么都没读。
do-you-pay = 你的流量是按用量付费的吗？
keep-your-ways-into = 用口令保留你进入网络的入口
the-first-servers = 你最先连接的服务器能看到你的 IP 地址。没有口令时，此文件每次打开都会选择新的服务器，而每一台新服务器都可能属于间谍。
yes-save-data = 是：节省流量
no-be-fast = 否：要快
nothing-connects-until-you-answer = 在你回答之前不会建立任何连接。如果 Lanternshelf 在你所在的地方被封锁或使用它有风险，请先在下方粘贴网桥，也就是秘密入口。
paste-bridges-again = 即使以前做过，也请再做一次。
this-file-keeps-bridges = 此文件只有设了口令才会保留网桥。
your-file-opens-within = 你的文件将在一分钟内的随机时刻打开。与你同时启动的人太少，现在发出请求无法被隐藏。
open-it-now-anyway = 仍然立即打开
whoever-runs-this-website-could = 本网站的运营者可能篡改它来监视你。
begin-with-a-fast-visit = 以快速访问开始
each-tab-has-a-lane = 每个标签页都有自己的通道，各自消耗这么多流量。
without-a-passphrase-this-file = 没有口令时，此文件不会记得当天之前的访问用了多少流量。
this-browser-could-not-store = 本浏览器无法存储你的网桥。请保存好这些网桥行，下次加载本页面时重新粘贴。
keep-this-tab-open-until = 保存结束前请勿关闭此标签页，否则要从头开始。文件夹会打包成 zip。
keep-saves-under-a-passphrase = 用口令保留保存任务
if-this-tab-is-closed = 如果此标签页被关闭，重新打开页面并解锁保存任务，它们就会继续。文件夹会打包成 zip。
keep-your-follows = 保留你的关注，供下次访问使用
they-stay-in-this-browser = 它们会加密保留在本浏览器中。搜查这台设备的人能看出你保留了东西以及大概多少，但看不出是什么。你打开的其他内容都不会被记录。口令丢失后无法找回。
this-browser-has-no-room = 本浏览器没有空间保留你最新的关注或保存任务。请保持此标签页打开直到它们结束，或腾出一些空间。
whoever-searches-this-device = 搜查这台设备的人
finds-the-files-that-you-saved = 会找到你保存的文件和浏览器历史记录。历史记录会保留你打开过的每个链接及其密钥，浏览器还可能把它同步到你的账号。要避免密钥进入历史记录，请使用无痕标签页，或把密钥粘贴到本页面。链接中 # 之后的部分不会发送给任何服务器。
this-page-stores-your-guards = 本页面存储你的守卫服务器、通道、网桥和上次访问的时间，不存储任何密钥。
with-a-passphrase-this-file = 设了口令后，此文件会存储你的守卫服务器、网桥和上次访问的时间。
it-stores-follows-and-unfinished = 只有在你要求时，才会用口令加密存储关注和未完成的保存。
erase-that = 清除这些
can-you-trust-this-copy = 这份副本可信吗？
whoever-serves-this-site-sees = 提供本网站的人能看到你来过。他们也可能只针对你篡改网站，从而得知你读的一切。任何页面都无法验证自己。
no-website-can-alter = 任何网站都无法篡改此文件。但把它给你的人可能改过，所以请按读者指南验证其签名。
page-did-not-load = 阅读器未能加载。请检查网络连接，然后重新加载页面。

## language.js

untranslated = 英文原文：{ $text }

## transfers.js

comma = ，
between-facts = { " · " }
keep-this-key-somewhere-safe = 请把此密钥保存在安全的地方。
it-is-not-stored = 它没有被存储，任何人都无法再次生成它。
until-you-copy-post = 在你复制、发帖或清除它之前，任何拿到这台电脑和未改动文件的人都能再次生成它。
the-client-stopped-first = 客户端已先停止，所以即使复制了密钥，拿到这台电脑和未改动文件的人仍能再次生成它。要杜绝这一点，请运行 `lanternshelf open` 并按“忘掉它”。
failed-no-file-was-saved = 失败；没有保存任何文件。
failed-there-is-no-key = 失败；没有密钥。
failed-the-post = 失败；帖子未获确认。
cancel-this-save = 要取消这次保存吗？
cancel-the-save = 取消保存
cancel-this-publish = 要取消这次发布吗？
cancel-the-publish = 取消发布
cancel-this-post = 要取消这次发帖吗？
cancel-the-post = 取消发帖
your-downloads = 你的下载文件夹
transfer-about = { $name }，位于{ $place }，{ $date }
the-fetched-so-far = 已获取的 { $done } 将被删除，之前运行留下的部分也会删除。
it-will-have-no-key = 它将没有密钥，所以没有人能读取已上传的部分。
post-may-still-appear = 如果服务器已经收到，它仍会出现。
go-on-with-it = 继续
without-a-copy = 没有它的副本，谁也无法获取该文件。
forget-this-key = 要忘掉此密钥吗？
forget-the-key = 忘掉密钥
keep-it = 保留
from-place = 来自 { $place }
to-place = 到 { $place }
transfer-news = { $name }：{ $news }
review-again = 重新检查
resume = 继续
resume-now = 立即继续
download-it-again = 再次下载
go-on-in-this-tab = 在此标签页继续
pause = 暂停
save-elsewhere = 保存到别处
clear = 清除
post-to-a-feed = 发到频道
names-that-had = 不得不更改的名称
done-of-size = { $done } / { $size }
posting-on-a-slow-lane = 正在发帖。在慢速通道上需要一分钟或更久。
fetching = 正在获取：{ $amount }
publishing = 正在发布：{ $amount }
collecting-the-servers-receipts = 正在收集服务器的回执…
save-is-held = 这次保存会在一分钟内自动继续。在随机时刻开始能更好地隐藏你。
another-tab-is-saving = 另一个标签页正在处理这次保存。那个标签页关闭后，它会在这里继续。
save-is-waiting = 没有数据到达，进度 { $amount }。网络一有响应，这次保存就会自动继续。
publish-is-waiting = 没有数据发出，进度 { $amount }。网络一有响应，这次发布就会自动继续。
paused-at = 已暂停，进度 { $amount }。
verified-and-handed = 已验证并交给浏览器。请在浏览器的下载中查看。
posted-as-no-followers = 已发帖，编号 { $number }。关注者将在 { $date } 看到。
verified-and-saved = 已验证并保存。
published-every-block = 已发布。每个数据块都存放在三台服务器上。
save-has-stalled = 正在等待网络
time-left = 还需约 { $time }
post-became-dearer = 另一台机器刚刚用更多副本发了帖。费用：比之前所说的多 { $amount }。

## pdf-find.js

searched-only-readable = 只搜索了能读取的部分：{ $count } 页中的 { $searched } 页。
searched-only-arrived = 只搜索了已到达的部分：{ $count } 页中的 { $searched } 页。
find-in-this-pdf = 在此 PDF 中查找
find = 查找
find-the-next-match = 查找下一处
find-the-match-before = 查找上一处
fetch-all-and-search-every = 获取全部 { $size } 并搜索每一页
searching-from-page = 正在从第 { $page } 页搜索…
the-search-broke-off = 搜索中断。{ $reason }
match-on-page = 第 { $number } 处，共 { $count } 处，在第 { $page } 页。
no-match = 没有匹配。
its-lines-were-joined = 这些行是靠猜测连起来的，所以文档未必是这样写的。
pages-maybe-unsearched = 有 { $count } 页可能含有无法搜索的文字，如扫描件。
pages-without-text = 有 { $count } 页没有可搜索的文字。
this-pdf = 此 PDF

## summary.js

to-publish-folder = 将发布：文件夹“{ $name }”，{ $count } 个文件，{ $size }
to-publish-file = 将发布：“{ $name }”，{ $size }
unread-unknown-format = 未知格式
unread-data-track = 数据轨道
unread-too-large = 太大
unread-too-deep = 嵌套太深
unread-too-many = 细节太多
unread-broke-off = 检查中断
unread-not-drawn = 无法检查是否有被遮盖的文字
title-and-count = { $title }：{ $count }
files-say-where-they-were = 文件中记录了它们的生成地点。读者可以在地图上找到这个地方。
how-to-remove-positions = 照片和视频可以在这里清理。对于 PDF 或其他文件，请取出图片并换上干净的副本，或用其他工具删除位置。
nothing-in-the-folder-fits = 文件夹中没有与“{ $pattern }”相符的内容，所以它不会排除任何东西。
this-is-a-new-edition = 这是“{ $base }”的新版。旧密钥仍能打开旧版，同时持有两个密钥的人能看出它们相关。
its-search-index-adds = 搜索索引会增加 { $size }，有 { $count } 个文件不在索引中。
readers-will-not-be-able = 读者将无法搜索其正文。
time-about-on-the-lane = 时间：在 { $lane } 通道上约 { $time }。
these-details-could-identify = 这些信息可能暴露你或消息来源的身份。它们将被原样发布。
videos-that-will-stall = 播放会卡顿的视频
readers-can-open-the-keys = 读者可以打开这些文件中的密钥。请确认其中没有旧版的密钥。
files-with-keys = 含有密钥的文件
files-only-partly-checked = 只检查了一部分的文件
files-not-checked = 未检查的文件
more-files-not-checked-too = 其他未检查的文件，多到无法列出：{ $unlisted }
left-out = 已排除
files-and-folders = 文件和文件夹
no-check-finds-everything = 没有哪种检查能发现一切，也没有哪种检查会看文档写了什么或展示了什么。
publishing-cannot-be-undone-whoever = 发布无法撤销。任何有密钥的人都能读到所有这些内容，包括名称。
this-summary = 这是清理后副本的摘要，副本保存为 { $path }。原件未改动。{ $caution }
not-cleaned-and-left-out = 未清理且已排除：{ $count }
text-is-covered = 文字被遮盖，但并未删除。读者可以复制和搜索它。
media-is-hidden = 画面或声音被隐藏，但并未删除。读者可以将其恢复。
in-file = 位于 { $name }
details-in-files = { $kind }：{ $count } 个文件中有 { $values } 处
hashes-for-a-court = 每份原件的 SHA-256，供法庭使用
detail-covered-text = 被遮盖的文字
detail-hidden-media = 隐藏的画面或声音
detail-gps-position = GPS 位置
detail-place = 地点
detail-network-address = 网络地址
detail-author = 作者
detail-last-handled-by = 最后处理人
detail-comment-or-change-by = 批注或修改人
detail-owner = 所有者
detail-sender-or-recipient = 发件人或收件人
detail-person-named = 提到的人
detail-mail-address = 邮箱地址
detail-account = 账号
detail-folder-path = 文件夹路径
detail-organisation = 机构
detail-copyright = 版权
detail-unshown-text = 任何页面都未显示的文字
detail-serial-number = 序列号
detail-computer-or-printer = 电脑或打印机
detail-make-or-model = 品牌或型号
detail-software = 软件
detail-time-zone = 时区
detail-time = 时间
detail-document-id = 文档 ID
detail-other-text = 其他文字
unread-damaged = 已损坏
unread-encrypted = 已加密
how-to-remove-covered-text = 如果它应当保密，请用能真正删除内容的涂黑工具删掉它，或改为发布页面的图片。然后检查新文件。
how-to-remove-hidden-media = 干净的副本不含这些内容。如果只有重新编码才能删除，清理时会说明做法。
clean-copy-can-identify = 画面本身仍可能通过传感器噪点和编码方式暴露相机。其内容和声音也可能暴露地点或人物。
video-will-stall = 视频会卡顿，因为读者访问的速率为 { $megabits } Mbit/s。请制作一个更小的，再清理它：{ $command }

## site/vault.js

kept-is-deleted = 保留的内容已被删除。
that-is-not-the-passphrase = 这不是你保留关注和保存任务时所用的口令。
your-follows-and-saves-were = 你的关注和保存任务是由本页面的较新版本保留的。请重新加载。

## allowance.js

this-allowance-would-stand-out = 这份额度会引人注意
spend-it-anyway = 仍然使用
wait = 等待
asking-the-stewards = 正在询问管理人…
the-allowance-shown = 显示的额度是客户端所知的最新值。
your-allowance = 你的额度：{ $text }。

## arriving.js

how-much-has-arrived = 已到达多少
loading-size = 正在加载 { $size }…

## article-files.js

picture-past-limit = 图片未显示：文章中的图片太多或太大
the-picture-is-not-here = 图片尚未到达
the-article-has-too-many = 文章中的图片太多或太大。
picture-failed = 图片未显示。{ $reason }
picture-damaged = 图片未显示：已损坏
style-sheets = { $count } 个样式表
pictures = { $count } 张图片
fetch-both = 获取 { $sheets }和 { $pictures }
fetch-files = 获取 { $files }
in-brackets = （{ $text }）
outside-picture-not-fetched = 外部图片，未获取：{ $address }
picture-not-included = 未附带图片：{ $name }
picture-of-other-kind = 图片未显示：{ $name } 不是 20 MB 以内的 PNG、JPEG、GIF 或 WebP
unnamed-picture-of-other-kind = 图片未显示：它不是 20 MB 以内的 PNG、JPEG、GIF 或 WebP

## article-links.js

lanternshelf-does-not-open = Lanternshelf 不会打开它。访问该网站可能让该网站和监视你网络连接的人知道你是谁，以及你读过这篇文章。如确有需要，请使用 Tor 浏览器，而且不要马上访问。
you-are-asked-because = 之所以询问你，是因为这篇文章的样式可能隐藏或伪装其中的按钮。
back-to-the-article = 返回文章
is-not-included = （未附带 { $name }）
the-article-has-no-such = 文章中没有这个位置。
outside-link = （外部链接：{ $address }）
this-link-leads-outside-lanternshelf = 此链接指向 Lanternshelf 之外
copy-the-address = 复制地址
copied-the-address = 已复制地址。
the-browser-did-not-let = 浏览器不允许页面复制。
open = 打开
key-ending = 密钥 { $ending }
open-the-key = 要打开密钥 { $ending } 吗？
looking = 正在查找…
feed-fingerprint = 频道 { $fingerprint }
following = 已关注
follow-the-feed = 要关注频道 { $fingerprint } 吗？

## article.js

the-article-in-the-frame = 框内的文章来自发布者。它不运行任何程序，也不联系任何人。
this-is-what-readers = 这就是读者将看到的样子。他们还会得到完整的源文件，包括其中的注释和隐藏文字。
it-has-styles = 它带有自己的样式，可能隐藏文字或仿冒按钮。样式中指定的字体和图片不会显示。
they-hide-some = 这些样式隐藏了文章的部分文字。保存的文件中有这些文字。
scripts-controls-embedded-content = 此视图不含脚本、控件、嵌入内容和给程序的注记。保存的文件中有这些内容。
formula-left-out = （此处省略了一个公式。保存的文件中有。）
control-left-out = （此处省略了一个输入框或按钮。保存的文件中有。）
drawing-left-out = （此处省略了一幅图形或一个框架。保存的文件中有。）
the-article = 文章
this-article = 这篇文章既不是 UTF-8，也不是它声明的编码，因此有些字符不正确。
some-of-this-articles-style = 这篇文章的部分样式表不在这里。缺少它们，数字可能连在一起或丢失正负号。
missing-from-preview = 有 { $count } 个链接或图片指向读者得不到的文件。请发布一个包含所有这些文件的文件夹，并把文章命名为 index.md 或 index.html。

## bridges.js

whoever-watches-your-connection-will-see = 监视你网络连接的人会看到你连接 Lanternshelf 的公开服务器。
bridges-set = 已设置 { $count } 个网桥。
no-bridge-is-set = 未设置网桥。
connect-without-bridges = 要不用网桥连接吗？
connect-directly = 直接连接
keep-the-bridges = 保留网桥

## documents.js

some-of-this-file = 此文件的部分内容可能未在这里显示：它已损坏、过长、未声明编码，或含有无法读取的部分，如扫描件和内嵌文件。保存的文件是完整的。
this-is-only-the-start = 这只是开头部分。
this-is-the-documents-text = 这是文档的文字，不含版式和图片。
fetch-all = 获取全部 { $size }
attachments = { $count } 个附件
messages = { $count } 封邮件
save = 保存
show-more-of-the-other = 显示更多（还有 { $count } 项）

## feeds.js

a-new-feed = 新频道
count-is-new = 条新报道
changed-an-entry = 改动过帖子
closed = 已关闭
all-stories = 全部报道
new-view = 新报道
feed-forked = { $feed }改动或撤掉了一条帖子。它的秘密文件可能已被盗。
feed-unconfirmed = { $feed }可能有更新的报道，但你连接它所经过的服务器没有转发。
feed-incomplete = { $feed }有些帖子目前无法读取。它们可能是对已显示帖子的更正。
the-networks-front-page = 网络头版
fingerprint = 指纹 { $fingerprint }
compare-the-fingerprint = 你关注的另一个频道与此名称相似。任何人都可以使用任何名称，所以请把指纹与来源方自己公布的指纹核对。
this-feed = 此频道
its-owner-has-closed = 所有者已关闭此频道，不会再有新内容。
not-checked-while-offline = 离线时无法检查
looking-for-its-newest-stories = 正在查找它的最新报道…
nothing-has-come-yet = 尚未收到任何内容
not-found = 未找到：它还没有帖子，或者在另一个网络上
it-has-no-entries = 它没有帖子

## field.js

go-faster-for-one-hour = 提速一小时
go-faster-for-four-hours = 提速四小时
ask-faster-for-one-hour = 要提速一小时吗？
ask-faster-for-four-hours = 要提速四小时吗？
faster-lane-is-seen = 监视你网络连接的人会看到你选择了更快的通道，获取或发布大文件的人都会这样做。他们看不到用途，也看不到你何时完成。
it-does-not-stop-when = 文件到达后它不会停止，因为那会暴露文件的大小。停止客户端会提前结束它，同样会暴露这一点。
this-would-then-take-about = 这样大约需要 { $time }。更快的通道约 { $wait }后开始，需要 5 Mbit/s 的带宽。
it-uses-of-data-whether = 它会用掉 { $size } 流量，无论你是否获取内容。
go-faster = 提速
not-now = 暂不
at-your-speed-this-takes = 按你的速度大约需要 { $time }。
the-faster-lane-begins = 更快的通道约 { $time }后开始。
the-faster-lane-lasts = 更快的通道还会持续约 { $time }。
then-play-or-save-it = 在你播放或保存之前，不会获取任何内容。
the-save-begins-at-once = 保存会立即开始。
this-ends-the-faster-lane = 这会结束更快的通道。如果它已经开始，监视你连接的人会看到它提前结束，并能推测出文件的大小。
the-faster-lane-uses = 从现在到结束，更快的通道将使用 { $size }。

## following.js

following-its-stories-will-arrive = 已关注。它的报道会自动送达。
following-feeds-their-stories = 已关注 { $count } 个频道。它们的报道会自动送达。

## format.js

just-now = 刚刚

## http.js

client-has-stopped = 客户端已停止。运行 `lanternshelf open` 可重新启动。
that-text-is-too-long = 这段文字太长。请只粘贴含有密钥的部分。
the-client-did-not-understand = 客户端无法理解请求。请重新运行 `lanternshelf open`。
the-fetch-failed-part = 获取中途失败。
the-articles-frame-did = 文章的框架未能加载。请重试。

## item.js

looking-for-the-linked-file = 正在查找链接指向的文件…
at-most = 最多 { $amount }
save-the-whole-folder = 保存整个文件夹
time-to-save-it = 保存所需时间
expected-wait = 预计等待
posted-by = 由 { $feed } { $fingerprint } 于 { $date } 发布，编号 { $number }：{ $title }
no-feed-that-you-follow = 你关注的频道都没有列出此密钥，所以这里无法说明是谁发布的。
cannot-tell-while-locked = 你的关注已锁定，所以本页无法判断是否有频道列出了此密钥或对它作过更正。解锁后即可查看。
none-it-has-arrived = 无需等待：已到达
about-time = 约 { $time }
untitled = 无标题
saving-see-transfers-below = 正在保存 { $name }。请看下方的“传输”。
downloads-are-running = 浏览器中正有 { $count } 个下载，再多会让本页面卡住。请使用“保存”，或等其中一个结束。
error-too-many-streams = 正在传给浏览器的文件太多。请使用“保存”，或关闭一个标签页。

## keeping.js

keep-follows-and-stories-they = 保留关注和报道：客户端停止后它们会被忘掉
unlock-your-kept-follows = 解锁你保留的关注和报道
follows-are-kept = 关注已保留，标有“已保留”的报道也已保留
keep-them = 保留
unlock = 解锁
change-the-size = 更改大小
the-two-passphrases-differ-type = 两次输入的口令不同。请重新输入。
the-feeds-on-this-page = 本页面上的频道会留到客户端停止为止。仍处于锁定状态的将永久丢失。
delete-the-kept-follows = 要删除保留的关注和报道吗？
delete-them = 删除
the-disk-has-room = 磁盘只容得下其中的 { $size }。
stories-have = 报道有 { $size } 的空间。
changing-that-takes-the-passphrase = 更改需要口令。

## key.js

copy-the-key = 复制密钥
the-key-as-a-qr = 密钥的二维码
the-address-as-a-qr = 地址的二维码
copied = 已复制
press-ctrl-c-to-copy = 按 Ctrl+C 复制
of-name = （{ $name }）

## links.js

the-link-holds-the-key = 链接中含有密钥，所以它能打开整个出版物。
the-link-to-this-file = 此文件的链接
copy-it = 复制
copied-notice = 已复制。

## listing.js

search-for-words = 搜索词语，或用引号括起的短语
find-a-file = 按名称查找文件。正文未建立索引
searching = 正在搜索…
fetching-the-list-of-files = 正在获取文件列表…
only-and-its-folders-were = 只搜索了“{ $folder }”及其子文件夹，而不是整个出版物。
names-inside-zips-and-mail = 未搜索 zip 和邮件内部的名称。
this-folder-is-empty = 此文件夹为空
items = { $count } 项
items-showing = 共 { $total } 项，显示 { $count } 项
files-with-name = 有 { $count } 个文件的名称含此内容
the-first-files = 名称含此内容的前 { $count } 个文件
files-in-first-names = 在 { $entries } 个名称的前 { $next } 个中找到 { $count } 个文件
stop = 停止
find-more = 继续查找
show-more = 显示更多
folder = 文件夹

## locked.js

not-connected = 未连接

## lookup.js

key-ending-in = 密钥 { $number }，结尾为 { $ending }
key-number = 密钥 { $number }
more-keys-damaged = 另有 { $count } 个密钥已损坏或不完整。
keys-damaged = 有 { $count } 个密钥已损坏或不完整。
the-message-holds-keys-choose = 消息中有 { $count } 个密钥。请选择要查找的一个。

## pdf-text.js

comments-form-entries-and-attachments = 批注、表单内容和附件

## pdf.js

pdf-keys = 按键：← 和 → 或 P 和 N 翻页，Home 和 End 跳转，+ 和 − 缩放，0 适应窗口，/ 查找。
this-pages-number = 此页的页码未经核实。在少数编辑过的 PDF 中页码有误，会跳过某一页。
the-page = 页面
fetching-page = 正在获取第 { $page } 页…
fetching-the-page = 正在获取页面…
so-far = 已获取 { $done }，共 { $total }
page-its-text-follows = 第 { $page } 页。以下是其文字。
of-pages = 共 { $count } 页
page-of = { $page } / { $count }
this-page-has-no-text = 此页没有可朗读的文字。
page-incomplete = 第 { $page } 页：此页有一部分无法按作者的原意绘制，可能有内容缺失。
its-comments-and-form-entries = 其批注和表单内容列在下方。
page-number-of = 第 { $page } 页，共 { $count } 页
next = 下一页
next-page = 下一页
previous = 上一页
previous-page = 上一页
page = 页码
check-by-fetching-more = 获取更多内容以核实
the-text-of-this-page = 此页的文字

## picker.js

save-files-in = 将文件保存到
that-is-a-file-choose = 这是一个文件。请选择文件夹。
and-more-type-a-path = 还有 { $more } 项。输入路径即可访问。

## player.js

only-sound-is-played = 只播放了声音。如果文件有画面，本浏览器无法解码：请保存文件，用播放器打开。
no-sound-is-played = 没有播放声音。如果文件有声音，本浏览器无法解码：请保存文件，用播放器打开。
its-length-is-a-guess = 此文件没有注明时长，所以显示的时长只是估计。向后面跳转时，要等中间的内容全部到达。
its-sound-is-not-played-here = 它的声音无法边接收边播放。请保存文件，用播放器打开。
the-start-is-not-played = 这段视频经过剪辑，开头的 { $time } 无法在这里播放。请保存文件，用播放器打开。
this-browser-would-show-cuts = 此文件经过剪辑，而本浏览器会播放被剪掉的部分。请保存文件，用播放器打开。
this-cannot-be-played-any = 无法继续播放：文件在此处已损坏，或本浏览器无法解码。请保存后用播放器打开。
this-cannot-be-shown-here = 无法在这里显示：获取失败，或浏览器不认识这种格式。请试试“保存”。
nothing-is-arriving-this-goes = 没有数据到达。网络一有响应就会自动继续。
not-the-kind-it-says = 无法在这里显示：文件类型与其名称不符。

## post-form.js

this-corrects-no-change = 这将更正第 { $number } 号“{ $title }”。请修改标题、密钥或两者。

## post.js

few-clients-use-the-lane = 使用 { $lane } 通道的客户端很少，而频道会把帖子关联起来，所以监视谁在线的人可以据此锁定你。请保存好密钥，停止客户端，稍后用“{ $command }”发帖。
choose-the-feeds-secret-file = 选择频道的秘密文件
give-the-feed-a-name = 请先给频道起名。
keep-the-feeds-secret-in = 将频道的秘密文件存放在
post-to-name = 发帖到 { $name }
fingerprint-its-secret = 指纹 { $fingerprint }。其秘密在 { $file } 中。任何拿到该文件的人都能发帖，而没有它你就不能发帖。
give-this-to-readers = 把它交给读者。他们可以用它关注，但不能发帖。
reading-the-feed = 正在读取频道…
no-entry-was-found = 未找到帖子。
some-entries = 共 { $last } 条帖子，列出 { $count } 条。其他帖子请输入编号。
all-entries = { $count } 条帖子。
entry-number = 第 { $number } 号
entry-corrects = 更正第 { $number } 号
entry-corrected-by = 已被第 { $number } 号更正
correct = 更正
entry-number-and-title = 第 { $number } 号，{ $title }
nothing-was-posted-since = 未发帖，因为表单在此期间被改动了。请再按一次“发帖”。
this-client-published-the-story = 这篇报道是此客户端发布的，而且它此后一直在运行。等上几个小时可以把发帖和上传分开。
it-is-safer-to-post = 稍后发帖更安全
go-on-anyway = 仍然继续
post-later = 稍后发帖
entries-may-be-missing = 第 { $gap } 号及之前的帖子可能有缺失，所以这条可能与某条重复，或撤销某次更正。只有确定它是新的才继续。
part-of-the-feed-cannot = 频道的一部分无法读取
reading-the-feed-and-the-story = 正在读取频道和报道…
nothing-posted-at-that-cost = 未发帖。{ $reason }
post-this = 要发这条帖子吗？
post-for-good = 永久发帖
not-yet = 暂不
post-title-is = 标题：“{ $title }”
post-feed-is = 频道：“{ $name }”，指纹 { $fingerprint }
post-story-is = 报道：“{ $story }”，{ $size }，{ $count } 个副本
it-corrects-nothing = 它不更正任何帖子。
corrects-unread-title = 更正第 { $number } 号，其标题无法读取
corrects-title = 更正第 { $number } 号：“{ $title }”
it-changes-the-file = 它会更换文件。
followers-will-get-in-place = 关注者将得到“{ $story }”，而不是第 { $number } 号的文件。
it-keeps-the-file = 它沿用第 { $replaces } 号的文件。
a-post-cannot-be-taken = 帖子无法撤回，只能更正。

## publish.js

choose-a-file-or-folder-to-publish = 选择要发布的文件或文件夹
making-a-clean-copy = 正在制作清理后的副本…
checking-for-location-author = 正在检查位置、作者和设备信息…
step-done-of = { $doing }：{ $done } / { $total }
step-done = { $doing }：{ $done }
loading = 正在加载…
this-works-once-the-article = 文章发布后才能使用。
readers-will-get = 读者将得到 { $name }。
hide-the-preview = 隐藏预览
preview-the-article = 预览文章
checking-that-nothing-has-changed = 正在确认没有任何改动…
nothing-was-sent-because-changed = 未发送任何内容，因为 { $changed } 在摘要生成后发生了变化。以下是新的摘要。
another-tab-has-made = 另一个标签页生成了摘要，取代了这一份。未发布任何内容。
its-cost = 其费用

## reader.js

connecting = 正在连接
connected = 已连接
offline = 离线
network-busy = 网络繁忙
per-second = { $size }/秒
todays-fast-visits-are-used = 今天的快速访问已用完，明天之前获取文件会比较慢。
fast-visit-then = 快速访问：{ $rate }/秒，最多还有 { $left }，之后为 { $next }/秒
fast-visit = 快速访问：{ $rate }/秒，最多还有 { $left }

## results.js

it-has-all-the-words = （含有所有词语，但无法读取以核对短语。）
it-matches-only-where = （只在靠猜测连起来的行中匹配。）
files-names-were-not-searched = 未搜索文件名：请用“查找名称”。
an-older-version-made = 此索引由旧版本生成，任何文件中都可能有遗漏的词语。
this-search-does-not-cover = 此搜索不包括 { $count } 个无法完整索引的文件，如扫描件和图片。
every-file = 所有文件都在索引中。
files-found = { $count } 个文件
files-showing = 共 { $total } 个文件，显示 { $count } 个
at-most-files-showing = 最多 { $total } 个文件，显示 { $count } 个
found-and-unchecked = { $found }，另有 { $count } 个无法核对短语
not-a-match-the-index = 不匹配：索引列出了此文件，但其中没有这些词语。

## stop.js

ask-stop-the-client = 要停止客户端吗？
keep-it-running = 保持运行
this-ends-unfinished-transfers-none = 这会终止 { $count } 个未完成的传输。它们不会自动重新开始，因为客户端不保留密钥和文件名。
to-finish-a-save-later = 以后要完成保存，请粘贴其密钥并重新保存。已到达的部分会保留。
to-finish-a-publish-later = 以后要完成发布，请重新选择未改动的同一文件。已上传的部分不会重复收费。
this-breaks-downloads = 这会中断浏览器中的 { $count } 个下载，且无法续传。
the-keys-of-what = 你所发布内容的密钥只会留在本页面上，直到你关闭它。
a-post-that-is-under = 正在发送的帖子可能出现，也可能不出现。
the-feeds-that-you-follow = 你关注的频道会被忘掉。
commands-that-are-using = 正在使用客户端的命令也会结束。
stop-and-lose-them = 停止并放弃它们
the-latest-follows-and-stories = 最新的关注和报道未能保存。仍要停止吗？
client-stopped-by-you = 客户端已停止，不再消耗流量。运行 `lanternshelf open` 可重新启动。
the-client-is-still-running = 客户端仍在运行，因为有一次发布刚刚完成。请复制其密钥，然后再停止。

## stories.js

stories-that-were-posted-after = 你关注频道之后发布、而你还没看过的报道。
this-page-has-no-record = 本页面没有以往访问的记录。这里只列出你这次关注频道之后发布的内容。
the-feeds-that-you-keep = 你保留的频道已锁定，所以它们的报道未在此列出。
older-stories = 更早的报道（{ $count }）
new-stories = 新报道
stories-found = 找到 { $count } 篇报道
no-title-has-all = 没有包含所有这些词语的标题。
looking-for-the-newest-stories = 正在查找最新报道…
no-stories-yet-choose = 还没有报道。选择一个频道可查看原因。
new-stories-cannot-be-looked = 客户端连接之前无法查找新报道。
none-has-come-but-some = 没有收到新报道，但可能有遗漏。
nothing-new = 没有新内容。
none-is-known = 没有确知是新的报道。没看过的请到“全部报道”中查找。
its-stories-leave-this-page = 它的报道会从本页面消失。要再次关注需要它的地址。
unfollow-this-feed = 要取消关注此频道吗？
keep-following = 继续关注
this-feeds-address = 此频道的地址
whoever-has-the-address = 任何有此地址的人都能关注此频道。

## story-row.js

opening-title = 打开 { $title }
how-much-has-arrived-of = { $title } 已到达多少
this-story-is-not-kept = 这篇报道未被保留，而客户端是以离线方式启动的。
looking-for-copy-of = 正在查找第 { $number } 个副本，共 { $count } 个…
looking-for-it = 正在查找…
waiting-for-the-network = 正在等待网络…
story-is-new = 新
story-is-read = 已读
kept = 已保留
check-the-fingerprint = 你关注的另一个频道与此名称相似。请核对指纹。
open-title = 打开 { $title }
corrects-number = 更正第 { $number } 号
title-corrected = 标题已更正
title-corrected-more-than-once = 标题已多次更正
corrected = 已更正
corrected-more-than-once = 已多次更正
ready = 已就绪
not-here-it-needs = 不在本机：需要网络
could-not-be-fetched = 目前未能获取
fetched-when-you-open-it = 打开时获取
arriving = 正在到达：{ $share }
on-its-way = 正在路上

## story.js

corrected-by-no = 已被第 { $number } 号更正：
open-the-correction = 打开更正
was-same-file = 第 { $number } 号是同一文件，当时的标题为“{ $title }”。
it-replaces-no = 它取代了第 { $number } 号“{ $title }”。
open-that-version = 打开那个版本
the-feeds-owner-does = 频道所有者不承认这条帖子。它可能是盗用者发的。
the-feed-has-shown-two = 频道在此编号下出现过两条不同的帖子。它的秘密文件可能已被盗。

## tables.js

it-has-no-sheets = 没有工作表。
sheet-number = 工作表 { $number }
sheet-is-hidden = （已隐藏）
sheets = 工作表
this-sheet-is-empty = 此工作表为空。
the-table = 表格
rows-from-to = 第 { $first } 至 { $last } 行，共 { $count } 行
rows = { $count } 行
previous-rows = 前面的行
next-rows = 后面的行

## unfinished.js

keys-not-copied = 有 { $count } 次已完成的发布，其密钥在客户端运行期间未被复制。
a-publish-or-post-was = 有一次发布或发帖未完成。
the-latest-progress-was-at = 最近的进展是在 { $date }。
forget-all-unfinished-publishing = 要忘掉所有未完成的发布吗？
forget-keys-and-unfinished = 要忘掉 { $count } 个密钥和所有未完成的发布吗？
forget-keys = 要忘掉 { $count } 个密钥吗？
this-destroys-the-way = 这会销毁找回 { $count } 个密钥的途径。没有密钥的副本，谁也无法获取其文件。要再次查看密钥，请发布未改动的同一文件，这不产生费用。
its-key-goes-too = 如果某次被算作未完成的发布其实刚刚结束，或来自旧版 Lanternshelf，它的密钥也会丢失。
whatever-allowance-was-used = 已用的额度不会退回，再次发布同样的内容要全额付费。
unfinished-about = { $size }，{ $date }，位于 { $folder }
remove-this-unfinished-save = 要移除这个未完成的保存吗？
remove-it = 移除
remove = 移除

## view.js

play = 播放
view = 查看
read = 阅读

## viewer.js

this-file-does-not-end = 此文件的结尾不像图片的结尾，所以图片可能不完整。
to-name = （{ $name }）
fetch-failed-try-again = 获取中途失败。请重试。
hide = 隐藏
show-the-source = 显示源文件
the-picture = 图片

## zoom.js

zoom-out = 缩小
zoom-in = 放大
zoom = 缩放
full-size = 原始大小
fit = 适应窗口

## film/outlook.js

film-will-stop = 播放速度超过了可能的到达速度，所以会时不时停顿。要流畅播放，请先保存，大约需要 { $time }。
film-needs-pause = 播放速度超过了到达速度。暂停约 { $time }，之后就能一直播到结尾而不停顿。

## site/holding.js

file-was-set-aside = 你之前请求的文件没有打开，因为你转去看了另一个。
open-it = 打开它
file-waits-at-the-top = 你之前请求的文件正在页面顶部等待。

## site/keeper.js

cannot-store-now = 本浏览器现在无法存储任何内容。请腾出一些空间，或在无痕标签页之外尝试。
a-page-on-plain-http = 使用普通 HTTP 的页面无法用口令保留任何内容。
the-client-was-restarted-meanwhile = 客户端在此期间重启过。请重试。
too-many-saves-are-kept = 保留的保存任务太多。

## site/keeping.js

keep-follows-and-unfinished-saves = 用口令保留关注和未完成的保存
unlock-your-follows-and-unfinished = 解锁你的关注和未完成的保存
vault-is-kept = 你的关注和未完成的保存已保留
vault-is-made = 你的关注和未完成的保存现已保留。
vault-is-unlocked = 你的关注和未完成的保存已解锁。
what-is-on-this-page = 保留的保存任务会结束，已收到的部分会被删除。本页面上的关注会留到你关闭它为止。仍处于锁定状态的将永久丢失。
delete-the-kept-follows-and-saves = 要删除保留的关注和保存任务吗？

## site/main.js

this-reader-does-not-run = 此阅读器不能在其他页面内运行。请在单独的标签页中打开。
loading-the-reader = 正在加载阅读器…
unfinished-saves-are-lost = 未完成的保存会丢失。
tab-stopped-by-you = 客户端已停止，不再消耗流量。要继续，请重新加载页面。
this-stops-the-client = 这会停止所有标签页中的客户端。你下次访问时会得到新的守卫服务器，且不再有网桥、关注和未完成的保存。它不会清除浏览器的历史记录和下载。
erase-what-this-page = 要清除本页面存储的内容吗？
erase-it = 清除
the-reader-did-not-load = 阅读器未能加载。{ $reason } 请检查网络连接，然后重新加载页面。

## site/save-list.js

error-finished-first = 还没来得及取消，它就已经完成了。

## site/saves.js

no-room-for-file = 浏览器没有空间存放此文件。请腾出一些空间，或在无痕标签页之外尝试。

## site/settings.js

connect-without-your-passphrase = 要不输入口令就连接吗？
enter-it = 输入口令
it-keeps-your-guards = 口令保管着你的守卫服务器和网桥。没有它，监视你网络连接的人会看到你连接 Lanternshelf 的公开服务器。
this-browser-has-no-bridges = 本浏览器中没有该口令下的网桥。除非你粘贴网桥，否则监视你网络连接的人会看到你连接 Lanternshelf 的公开服务器。
cost-of-a-choice = 头十分钟最多用 { $visit }，另加每小时 { $hourly }。
a-photo-takes-about = 一张照片约需 { $time }。
as-last-time-the-lane = 和上次一样：{ $lane } 通道
hourly-cost = 每小时 { $hourly }。
hourly-and-visit-cost = 每小时 { $hourly }，另加十分钟内最多 { $visit }。
ask-connect-anew = 要重新连接吗？
connect-anew = 重新连接
erased = 本页面存储的内容已清除。要从磁盘上去除痕迹，还请在浏览器设置中清除本网站的数据。要继续，请重新加载页面。
erasing-refused = 浏览器拒绝清除。请关闭本页面的其他标签页，并在浏览器设置中清除本网站的数据。要继续，请重新加载页面。
erased-in-another-tab = 本页面存储的内容已在另一个标签页中清除，所以此标签页已停止。要继续，请重新加载页面。
bridges-set-in-another-tab = 你在另一个标签页中设置了网桥，所以此标签页及其保存任务已停止。要继续，请重新加载页面。

## site/transport.js

tab-crashed = 客户端在 { $place } 处崩溃，已停止。请重新加载页面。
too-large-to-play = 本浏览器无法边接收边播放此文件，而它又太大，不能先完整获取。请保存后用播放器打开。
article = 文章

## js/launch.js

the-browser-has-too-little = 浏览器内存不足。请关闭其他标签页后重试。

## marks.js

mark-picture = 图片
mark-background-picture = 背景图片
mark-picture-or-object = 图片或对象
mark-video = 视频
mark-sound = 声音
mark-recording = 音视频
mark-object = 对象
mark-shape = 形状
mark-shapes-on-some-slides = 部分幻灯片上的形状
mark-drawing = 绘图
mark-diagram = 图示
mark-control = 控件
mark-unknown-element = 未知元素
mark-link = 链接
mark-merged-with = 合并到
mark-merged-above = 与上方单元格合并
mark-merged-before = 与前一个单元格合并
mark-unknown-symbol = 未知符号
mark-unknown-number = 未知编号
mark-hidden-row = 隐藏的行
mark-hidden-column = 隐藏的列
mark-hidden-by-its-format = 被格式隐藏
mark-deleted = 已删除
mark-inserted = 已插入
mark-hidden = 隐藏
mark-struck-out = 已划掉
mark-hidden-by-its-colour = 被颜色隐藏
mark-in-white = 白色文字
mark-not-filled-in = 未填写
mark-lines-joined-by-a-guess = 各行按推测连接
mark-footnote = 脚注
mark-endnote = 尾注
mark-note = 注释
mark-marked-note = 带记号的注释
mark-speakers-note = 演讲者备注
mark-comment = 批注
mark-text-box = 文本框
mark-header = 页眉
mark-footer = 页脚
mark-header-or-footer = 页眉或页脚
mark-reading = 注音
mark-copy = 副本
mark-inner-file = 内嵌文件
mark-slide = 幻灯片
mark-chart-not-shown = 图表，未显示
mark-object-not-shown = 对象，未显示
mark-numbers-not-shown = 部分列表编号，未显示
mark-another-version = 此邮件的另一版本
mark-outside-the-parts = 邮件各部分之外
header-from = 发件人
header-sender = 代发人
header-reply-to = 回复至
header-to = 收件人
header-cc = 抄送
header-bcc = 密送
header-date = 日期
header-subject = 主题
header-keywords = 关键词
header-comments = 备注
header-starts = 开头
header-resent = { $header }（重发）
label-text-box = 文本框
label-header-or-footer = 页眉或页脚
label-attached = 附件，仅在保存的文件中
label-comment-on = { $cell } 的批注
label-at = 位于 { $cell }

## review-words.js

doing-listing = 正在列出
doing-reading = 正在读取
doing-comparing = 正在比较
doing-looking-for-secrets = 正在查找秘密
doing-looking-for-old-keys = 正在查找旧密钥
doing-indexing = 正在建立索引
doing-sorting-the-index = 正在排序索引
doing-pricing = 正在计算费用
doing-checking = 正在检查
skipped-excluded = 已排除
skipped-hidden = 隐藏
skipped-symbolic-link = 符号链接
skipped-device = 管道、套接字或设备
skipped-home = 客户端的主目录，内有其秘密

## reading/src/refusal.rs

error-key-does-not-open = 密钥已损坏：它打不开所指的数据。请重新索取密钥。
error-file-newer = 此文件需要更新版本的 Lanternshelf。请更新程序。
error-file-malformed = 文件与其自身的校验和不符。请让发布者重新发布。
error-offline = 离线：60 秒内没有服务器响应。请检查网络连接后重试。
error-busy = 网络繁忙：60 秒内没有发来有用的数据。请稍后重试。
error-not-found = 在此网络上找不到该文件。请确认它是在这里发布的，或稍后再试。
error-unreachable = 网络没有响应：能连上的该文件服务器太少。请稍后重试。
error-key-is-for-a-file = 此密钥对应单个文件，不是文件夹。
error-no-such-folder = 文件夹中没有这个子文件夹。请查看其文件列表。
error-no-base = 只有 0.6 或更高版本发布的文件夹才能作为新版的基础。请不带基础版发布这一份。
error-no-key = 未找到密钥：密钥以“shelf1”开头。请粘贴完整的密钥。
error-key-damaged = 密钥已损坏：有字符错误、缺失或多余。请重新复制密钥，并单独粘贴。
error-key-newer = 此密钥由更新版本的 Lanternshelf 生成。请更新程序。
error-several-keys = 文字中不止一个密钥。请一次粘贴一个。
error-link-damaged = 密钥后面的路径已损坏或不完整。请重新复制链接，直到其“)”为止。
error-several-links = 文字中有多个文件的链接。请一次粘贴一个密钥或链接。
error-no-address = 未找到地址：频道地址以“shelffeed1”开头。请完整粘贴。
error-address-damaged = 地址已损坏：有字符错误、缺失或多余。请重新复制。
error-address-newer = 此地址由更新版本的 Lanternshelf 生成。请更新程序。
error-several-addresses = 文字中不止一个地址。请一次粘贴一个。
error-too-many-follows = 一个客户端最多可关注 256 个频道。请先取消关注一个。
error-no-bridge-line = 无法使用这段文字：其中没有网桥行。网桥行以“lanternshelf-bridge-1:”开头。
error-too-many-bridges = 无法使用这段文字：其中的网桥行超过 64 条。三条就够了。
error-bridges-lead-nowhere = 这些网桥都不通向你网络文件中的守卫服务器。请获取其他网桥，或更新的网络文件。
error-no-faster = 此客户端自己的通道至少和 field 一样快。
error-not-connected = 客户端未连接。请在连接后重试。
error-hold-has-begun = 提速已经开始，提前结束会暴露你何时完成。如仍要结束，请停止客户端。
error-not-a-file = 这是文件夹，不是文件。
error-not-a-folder = 这是文件，不是文件夹或 zip。
error-no-zip = 这不是 zip，或其结尾缺失。
error-zip-cut = 此 zip 不完整，或与另一个拼接在一起：有些文件未列在其结尾目录中。请整个保存。
error-zip-damaged = 此 zip 已损坏、不完整，或是分卷 zip 的一部分。
error-zip-overlaps = 已拒绝此 zip：其中的文件相互重叠，像 zip 炸弹一样。
error-zip-too-large = 此 zip 的条目超过 500,000 个，或名称总量超过 64 MiB。请整个保存。
error-zip-too-deep = 它位于 4 层以上的 zip 之内。请整个保存最里层的 zip。
error-no-index = 本出版物没有搜索索引。只有 0.6 或更高版本发布的文件夹才有。
error-too-many-unchecked = 有超过 1000 个文件无法读取以核对此短语。请搜索其中的词语。
error-query-empty = 请输入要搜索的词语或数字。符号和标点不会被搜索。
error-query-too-long = 一次搜索最多 64 个词、1000 字节。
error-query-wildcard = 不支持 *、? 和 ~，因为只能找到完整的词。请写出每种拼法，例如：Orlov OR Orlova。
error-query-exclusion = NOT 和减号不能从搜索中排除词语。要按原样搜索它们，请加引号。
error-query-nearness = 不支持搜索彼此邻近的词。请只输入词语，或用引号括起短语。
error-query-brackets = 不支持括号。OR 连接其两侧的词语或短语，例如：bribe Orlov OR Berg。
error-index-malformed = 搜索索引发布时已损坏。
error-index-newer = 搜索索引需要更新版本的 Lanternshelf。
error-words-too-common = 含有这些词语的文件太多，无法一起搜索。请去掉一些词。
error-unknown-kind = 这种文件无法在这里显示。请保存后断网打开。
error-document-damaged = 无法显示：它已损坏、需要密码，或与其名称不符。
error-document-too-much = 无法显示：它太大或太复杂。请保存后断网打开。
error-no-such-attachment = 邮件中没有这个附件。
error-no-document-worker = 无法在这台电脑上安全地显示文档。请重启客户端。
error-article-too-long = 太长，无法作为文章显示：上限为 4 MB。
error-article-too-deep = 无法作为文章显示：嵌套超过 100 层。
error-article-parts = 无法作为文章显示：组成部分超过 200,000 个。
error-article-links = 无法作为文章显示：链接和图片超过 5,000 个。
error-article-cells = 无法作为文章显示：表格的单元格超过一百万个。
error-article-too-complex = 太复杂，无法作为文章显示。
error-no-article-worker = 无法在这台电脑上安全地显示文章。请重启客户端。
error-pdf-damaged = 无法在这里显示：它已损坏，或不是 PDF。
error-pdf-locked = 此 PDF 需要密码。请保存后断网用其他程序打开。
error-no-such-page = 此 PDF 没有这一页。
error-page-too-much = 此页太大或太复杂，无法在这里显示。请试试其他页，或保存文件。
error-pdf-not-arrived = PDF 的这一部分尚未到达。
error-no-pdf-worker = 无法在这台电脑上安全地显示 PDF。请重启客户端，或保存文件。
error-bridge-damaged = 无法使用这段文字：第 { $number } 条网桥行不完整或被改动过。请重新复制。
error-bridge-version = 无法使用这段文字：第 { $number } 条网桥行适用于其他版本的 Lanternshelf。
error-no-such-path = 本出版物中没有名为“{ $name }”的文件或文件夹。
error-too-large-to-read = “{ $name }”必须整个读取，而它超过 128 MiB。请保存后用其他程序打开。
error-zip-encrypted = “{ $name }”需要密码。请整个保存 zip，再用其他程序打开。
error-zip-mismatch = “{ $name }”已损坏：与 zip 中的校验和或大小不符。
error-folder-newer = 此文件夹由更新版本的 Lanternshelf 生成。
error-folder-malformed = 文件夹的文件列表格式有误。
error-folder-false-count = 文件夹的文件列表中，数量或大小对不上。
error-folder-bad-name = 文件夹中有名称为空、超过 255 字节，或可能指向文件夹之外。
error-folder-collision = 文件夹中有两个名称冲突或顺序不对。
error-folder-long-path = 文件夹中有路径超过 2,048 字节。
error-folder-too-large = 文件夹的条目超过 1,000 万个，或名称总量超过 512 MiB。
error-bad-folder = 无法保存或列出此文件夹，请告知发布者：{ $reason }
error-output = 无法保存文件：{ $reason }。
error-zip-false-count = 已拒绝此 zip：它声称有 { $said } 个条目，实际有 { $found } 个。
error-zip-bad-name = 已拒绝此 zip：名称“{ $name }”为空、过长或指向 zip 之外。
error-zip-duplicate = 已拒绝此 zip：其中有两个名为“{ $name }”的条目。
error-zip-bomb = 已作为 zip 炸弹拒绝：{ $packed } 字节会解压成 { $size } 字节。
error-zip-method = “{ $name }”用方法 { $method } 压缩，这里无法解压。请整个保存 zip，再用其他程序打开。
error-inexact-attachment = 无法准确取出此附件：{ $reason }请改为保存整封邮件。
error-inexact-message = 无法准确取出：{ $reason }请改为保存整个邮箱文件。
error-mail-cut = 邮件在其中间被截断。
error-mail-encoding = 其编码已损坏。
error-mail-unknown-encoding = 其编码类型未知。
error-mail-headers = 其标头已损坏。
error-mail-piece = 邮件中只有它的一部分，或只注明了它的位置。
error-mailbox-bounds = 无法确定这封邮件的起止位置。
error-mailbox-quoting = 无法确定邮箱是否在“From”前加了“>”。

## reading/src

error-not-understood = 客户端无法理解请求。请重新打开页面。
error-too-large-in-zip = 无法在这里从 zip 中取出超过 128 MiB 的文件。请保存整个 zip。
error-no-such-file = 文件夹中没有这个文件。
error-item-closed = 它已被关闭。请重新粘贴其密钥。
error-too-many-keys = 密钥超过 1,000 个。请少粘贴一些。
error-no-article = 这不是文章。
error-no-article-file = 这不是文章可以使用的图片或样式表。
error-none-followed = 未关注任何频道。第 { $place } 个地址（共 { $count } 个）：{ $reason }
error-shorter-than-listed = 出版物比其文件列表所说的要短。
error-summary-outdated = 此摘要已过时。请重新选择文件。
warning-renamed = { $name } 存为 { $saved }
warning-more-renamed = 另有 { $count } 个

## web/src

error-link-used = 此链接已被使用或已过期。运行 `lanternshelf open` 可获取新链接。
error-one-more-key = 没有忘掉任何内容，因为现在会多丢失一个密钥。
error-cannot-open = 无法打开 { $path }：{ $reason }。
error-choose-a-folder = 这不是文件夹。请另选一个。
error-key-can-be-made = 这台电脑仍能再次生成该密钥，因为它的发布记录正在使用或无法删除。请稍后重试。
error-transfers-full = 传输列表已满。请清除一些。
error-name-is-taken = 同名文件太多。请保存到其他文件夹。
error-transfer-gone = 此传输已不在列表中。
error-overtaken = 它在停止之后已被发布或被忘掉，所以继续将重新支付全部费用。如果确实要这样做，请重新检查。
error-kept-short-passphrase = 口令至少需要 8 个字符。请使用多个词。
error-kept-wrong-passphrase = 口令错误，或保留关注的文件已损坏。
error-kept-locked = 保留的关注已锁定。请先输入其口令。

## src/failure.rs

error-network-file = 这份阅读器的网络文件已损坏：{ $reason }。
error-no-web-address = 此网络的守卫服务器都没有网址。请使用网桥或安装的程序。
error-foreign-bridges = 这些网桥都不通向此网络的守卫服务器。
error-no-bridges = 没有保留任何网桥。
error-short-passphrase = 口令至少需要 { $count } 个字符。
error-wrong-passphrase = 这不是本浏览器保留守卫服务器时所用的口令。
error-storage-damaged = 本浏览器保留的内容已损坏。请清除本页面的数据以获取新的守卫服务器。
error-no-storage = 本浏览器现在无法存储任何内容。请不带口令继续，如有网桥请粘贴。

## client/src/status

warning-small-network = 这个只有 { $count } 台服务器的网络太小或太封闭，无法藏身。请勿依靠它来保持匿名。
warning-few-in-network = 使用此网络的人太少，无法隐藏启动时发出的请求：既监视你的线路又运营服务器的人，可能把它和你的启动对应起来。打开任何敏感内容之前请先等几分钟。
warning-few-on-paths = 与你共用路径的人太少，无法隐藏启动时发出的请求：既监视你的线路又运营服务器的人，可能把它和你的启动对应起来。打开任何敏感内容之前请先等几分钟。
warning-few-bridges = 网桥太少：你的网桥通向的守卫服务器不足三台，一次封锁或故障就可能让你断开。请向其他志愿者多要几个。
warning-clock = 时钟有误：这台设备的日期与管理人的不一致。请设置日期和时间；如果它们没错，说明你的服务器列表已过时，请获取新的网络文件。
warning-no-bbr = 这里不允许使用 TCP BBR，所以高速连接在丢包的路径上可能失败。在 Linux 上请用 sysctl 设置 net.ipv4.tcp_congestion_control=bbr。
warning-stale-pass = 网络不接受此通行证。请向管理人索取当前有效的通行证。
warning-nothing-has-come = 60 秒内没有任何数据到达。{ $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = 离线：客户端启动时未联网，所以只能阅读保留的报道。要联网，请停止后重新启动。
warning-no-room-for-field = 服务器或你的网络连接容纳不了 field 通道，所以传输暂时较慢。客户端会在十分钟内重试。
warning-no-room-for-lane = 网络繁忙：服务器容纳不了此通道，而快速通道要给读者让路。请稍后再试，或使用较慢的通道。
warning-no-room = 网络繁忙：服务器容纳不了更多客户端。请稍后再试。
warning-lowered = 服务器容量不足，所以此客户端暂时以较低速率运行。它会自动恢复。
warning-no-path = 离线：你的网络连接正常，守卫服务器也有响应，但它后面的服务器都没有响应。请稍后再试；如果持续如此，请告知管理人。
warning-tab-unanswered = 离线：网络中的服务器都没有响应。如果其他网站正常，Lanternshelf 可能在这里被封锁了：请使用网桥。否则请稍后再试，或获取本页面的较新副本。
warning-guards-gone = 离线：你网络文件中的守卫服务器已消失或改变，或者有什么在拒绝与它们的连接。请稍后再试，或获取更新的网络文件。网桥、代理或新的主目录也能让客户端得到其他守卫服务器。
warning-other-version = 离线：网络中的服务器运行的是另一个版本的 Lanternshelf，本版本无法与之通信。如果它们正在升级，请稍后再试，或获取它们的版本。
warning-obstructed = 离线：{ $obstacles }
warning-no-bridge-answers = 离线：网桥都没有响应。如果你的网络连接正常，它们可能在这里被封锁了，请获取其他网桥。
warning-proxy-unanswered = 离线：通过代理连不上任何守卫服务器。请检查代理是否正常；如果正常，请获取更新的网络文件。
warning-no-guard-answers = 离线：守卫服务器都没有响应。如果你的网络连接正常，可能是网络在这里被封锁了（请使用网桥或 Tor 之类的代理），或者你的网络文件太旧。如果此客户端自己的守卫服务器全部停机，网桥、代理或新的主目录能让它得到其他的。
warning-slow-line = 网络连接太慢：{ $lane } 通道始终需要{ $needs }，而此连接达不到，所以传输会停滞或失败。{ $step }
warning-lane-needs = 下行 { $down }、上行 { $up }
warning-lane-offer = { $lane } 通道（需要{ $needs }）
warning-two-slower-lanes = 请停止客户端，改用 { $first }或 { $second }启动，或使用更快的网络连接。
warning-slower-lane = 请停止客户端，改用 { $offer }启动，或使用更快的网络连接。
warning-no-slower-lane = 没有要求更低的通道了，请使用更快的网络连接。

## net/src/obstacle.rs

warning-website-unreachable = 无法连上一台守卫服务器的网站。
warning-website-misleads = 一台守卫服务器的网站有响应，但没有通向该服务器。
warning-no-https = 有守卫服务器或网桥没有公开的 HTTPS 地址。
warning-bridge-unreachable = 无法连上位于 { $site } 的网桥。
warning-bridge-fails = 无法连上位于 { $site } 的网桥：{ $reason }。
warning-bridge-silent = 位于 { $site } 的网桥没有响应。
warning-bridge-misleads = 位于 { $site } 的网桥有响应，但没有通向它的守卫服务器。
warning-no-ipv4 = 这台电脑没有通往 IPv4 地址的路由，直接或经 NAT64 都不行。

## web/src/notices/saving.rs

error-save-exists = { $path } 已存在。请移走它，或用别的名称保存。
error-save-bad-name = 此磁盘不允许使用名称 { $path }。请用别的名称保存。
error-save-no-such-entry = 文件夹中没有这个文件或子文件夹。请查看其文件列表。
error-save-deleted = { $path } 已收到的部分被删除或移走了。请重新获取。
error-save-in-use = 它已在获取到同一位置。请等待完成，或将其停止。
error-save-too-large = 无法保存 { $path }：此磁盘不支持这么大的文件。请保存到其他磁盘。
error-save-silent-disk = 无法保存 { $path }：所在磁盘没有响应。请重新接上，或保存到其他磁盘。
error-save-disk-full = 磁盘已满：无法保存 { $path }：{ $reason }。请腾出空间，或保存到其他磁盘。
error-save-disk = 无法保存 { $path }：{ $reason }。请保存到你有写入权限的文件夹。
error-folder-unsaved = 无法保存此文件夹，请告知发布者：{ $reason }
error-zip-part-unsaved = zip 的这一部分无法保存为文件夹：{ $reason }请逐个保存其中的文件。
error-kept-garbled-passphrase = 口令中有些字符在传递中丢失了。请手动输入，或以 UTF-8 提供。
error-kept-newer = 这些关注由更新版本的 Lanternshelf 保留。请更新程序。
error-kept-too-large = 保留的报道最多可占 1 GiB。
error-kept-follows-file = 无法使用保留关注的文件：{ $reason }。
error-kept-stories-file = 无法使用保留报道的文件 kept-stories：{ $reason }。
error-kept-unsaved = 除非之后保存成功，否则这只在客户端停止前有效：{ $reason }。

## client/src/wallet

pass-nothing-drawn = 本期尚未领取
pass-left = { $total } 中还剩 { $left }，有效至 { $date }
pass-left-at-most = { $total } 中最多还剩 { $left }，有效至 { $date }
pass-coming = { $left }，其中 { $amount } 仍在领取中
pass-held = { $left }。另有 { $amount } 留给未完成的发布
pass-cost = 费用：{ $due } 额度。
pass-cost-leaves = 费用：{ $due } 额度，之后剩余 { $left }。
pass-cost-paid = { $cost }其余 { $paid } 已由之前的尝试支付。
pass-cannot-pay = 无法支付：{ $reason }
pass-take-care = 请注意：{ $reason }
pass-clock-hours-ahead = 这台电脑的时钟比管理人的快 { $count } 小时。请设置日期和时间。
pass-clock-days-ahead = 这台电脑的时钟比管理人的快 { $count } 天。请设置日期和时间。
pass-some-stands-out = 额度中的 { $amount } 会引人注意：有一位管理人没有为它签名。服务器可能看出用它付费的内容出自同一发布者。客户端会在十分钟内再次请求；如果一直如此，请告知管理人。
pass-spending-stands-out = 将花费的额度中有 { $amount } 会引人注意：有一位管理人没有为它签名。服务器可能看出用它付费的内容出自同一发布者。客户端会在十分钟内再次请求；如果一直如此，请告知管理人。
pass-stands-out = 所需的额度会引人注意：有一位管理人没有为它签名。服务器可能看出用它付费的内容出自同一发布者。客户端会在十分钟内再次请求；如果一直如此，请告知管理人。届时请重试。若仍要花费，请重新开始并同意警告，或加上 --stand-out。
pass-needed-by-others = 正在进行的其他发布需要剩余的额度。
pass-still-drawing = 通行证的额度仍在领取中，或被其他发布占用。请让客户端继续运行，稍后重试。
pass-wait-or-ask = 请等待额度更新，或请管理人提高额度后再刷新。通行证的编号是 { $id }。
pass-too-little = 通行证的额度还剩 { $left }，而这需要 { $cost }。{ $reason }
pass-too-little-unheld = 通行证的额度还剩 { $left }，而这需要 { $cost }。另有 { $held } 用在了未完成的发布上。{ $reason }
pass-rest-not-granted = 接受此通行证的现任管理人太少，无法再签发 { $amount } 额度。请询问管理人。
pass-not-granted = 管理人没有给此通行证任何额度：它已被停用，或接受它的人太少。请询问管理人。
pass-rest-unanswered = 响应的管理人太少，无法再领取 { $amount } 额度。请让客户端继续运行：它会在十分钟内重试。
pass-unanswered = 响应的管理人太少，无法领取通行证的额度。请让客户端继续运行：它会在十分钟内重试。
pass-wrong-date = 这台电脑的日期远超管理人名单的日期，所以无法领取额度。请设置日期；如果日期无误，就是响应的管理人太少。
pass-unsaved = 额度无法保存到客户端的主目录，所以既不领取也不花费。请腾出磁盘空间，并检查是否可写。
pass-spent-by-a-copy = 此主目录的一个副本已花掉至少 { $amount } 额度，从备份恢复主目录时会出现这种情况。如果没有恢复过，请告知管理人。
pass-drawn-elsewhere = 使用同一通行证的另一个主目录领走了 { $amount } 额度。如果不是你，请告知管理人；如果是你，请为每个主目录各申请一张。
pass-tokens-refused = 服务器一直拒绝通行证的令牌，这台电脑的日期或管理人名单可能已过时。请检查日期，让客户端继续运行，稍后重试。
pass-tokens-unchecked = 没有服务器说明通行证的令牌是否仍然有效，所以没有继续花费。请检查网络连接，稍后重试。
pass-tokens-unsaved = 无法把通行证的令牌保存到客户端的主目录，请在那里腾出空间：{ $reason }。

## web/src/notices/publishing.rs

error-ask-for-a-pass = 发布需要通行证。请向管理人索取。
error-bad-base = 无法使用之前的版本：{ $reason }
error-neither-file-nor-folder = 这既不是文件也不是文件夹。请另选一个。
error-publish-no-pass = 发布需要通行证。请用 --pass FILE 启动客户端。
error-publish-pass-refused = 网络拒绝了通行证：它已作废或无法识别。请向管理人索取新的。
error-publish-no-witnesses = 响应的服务器太少，无法核验通行证的令牌。请稍后重试。
error-publish-network-full = 网络已满：服务器没有空间存放它。请告知管理人。已上传的部分已付费，只有再次发布同一文件时才能抵用。
error-publish-room-taken = 网络繁忙：它几乎已满，剩余空间被其他发布占用。请一分钟后重试：文件已上传的部分不会再次收费。
error-publish-reclaimed = 部分上传内容已丢失，因为网络空间不足或刚失去许多服务器。请重新发布。
error-publish-busy = 网络繁忙：60 秒内没有接收任何数据。请稍后重试。
error-publish-unreachable = 网络没有响应：能连上的服务器太少。请稍后重试。
error-publish-unseeded = 网络没有提供可与文件混合的已存数据。请让管理人填入初始数据。
error-publish-one-courier = 网络中只有一台信使服务器在运行，而发布时不被标记需要两台。请告知管理人，或稍后重试。
error-publish-few-receipts = 给出回执的服务器太少，所以文件没有保存。请稍后重试：文件已上传的部分不会再次收费。
error-publish-old-servers = 网络的服务器运行的是旧版本，无法核实文件已保存。请让管理人升级它们：文件已上传的部分不会再次收费。
error-under-way = 它已在发布中。请等待结束，或取消它。
error-publish-cost-rose = 没有发布任何内容，因为费用上涨了：之前的尝试在此期间已完成或被忘掉。请重新发布以获得新的摘要。
error-publish-other-content = 之前的尝试发送了别的内容，这次无法接着用。请重新发布。
error-publish-too-large = 一份出版物最多 4 TiB。请分成较小的部分发布。
error-publish-base-lost = 之前版本的一部分已不在网络上。请不带基础版发布。
error-publish-long-name = 名称超过 1024 字节。请重命名。
error-publish-unread = 无法读取要发布的内容：{ $reason }。
error-publish-no-record = 无法保存用于继续发布的记录：{ $reason }。
error-stopped-part-way = { $reason }已为它花费至少 { $amount } 额度。只要已上传的部分没有变化，重试只需支付其余部分。
error-source-unreadable = 无法读取 { $path }：{ $reason }。请检查路径及其权限。
error-source-changed = { $path } 在选定后发生了变化，所以没有密钥。请定稿后重新发布。
error-source-removed = { $path } 在选定后被移走或删除，所以没有密钥。请从新位置发布，或不要它。
error-source-secret = { $path } 含有 Lanternshelf 自己的秘密，这类内容绝不发布。请排除它。
error-source-unsearched = 未能把 { $path } 查到末尾以寻找 Lanternshelf 自己的秘密，所以没有密钥。其中可能有损坏的压缩包：请解压后发布其内容。或者重试；如果这是管道，请改用文件。
error-source-home = { $path } 是客户端的主目录，其中的秘密可能暴露你的身份。请另选文件夹。
error-source-holds-key = { $path } 中有密钥。旧版的密钥能打开你删除或修改过的全部内容，所以请排除它。如果它属于别的报道，请在发布时用 --allow-keys-in 加上此文件的路径（管道则用 '*'）。
error-source-folder = 无法发布 { $path }：{ $reason }请分成较小的部分发布。
error-bad-pattern = 无法使用某个排除模式：{ $reason }。
error-long-patterns = 模式太多或太长。请减少数量，用 `*` 代替不同之处。
error-pattern-inside = 模式“{ $pattern }”无法排除 { $path } 内部的内容，它要么整个发布，要么完全不发布。请从中删除该内容，或整个排除它，或只给出你要指的路径。
error-pattern-unlisted = 模式“{ $pattern }”无法排除 { $path } 内可能存在的内容，它本身是或含有无法列出内容的压缩包。请解压或排除它。若要整个发送，请把模式写成“{ $whole }”。
error-source-no-editions = 只有文件夹才能作为另一个的新版。请不带基础版发布。
error-source-unindexed = 无法在 { $path } 中建立搜索索引：{ $reason }。请腾出空间，或不带索引发布。
error-not-cleaned = { $path } 未清理：{ $reason }。
error-none-cleaned = { $path } 中没有可以清理的文件。
error-clean-other-format = 它不是 JPEG、PNG、WebP、HEIC、MP4 或 MOV
error-clean-damaged = 它已损坏或不完整
error-clean-too-large = 它的某一部分太大
error-clean-unlisted = 它用“{ $name }”编码，其中可能含有细节信息。请先转换，再清理结果
error-clean-layout = 它的结构不寻常。请先转换，再清理结果
error-clean-broke-off = 读取中断了
error-clean-still-holds = 其副本仍会含有：{ $left }
error-clean-needs-recoding = 其中有只能靠重新编码删除的画面或声音：{ $hidden }。请运行 `{ $command }` 并填入应播放的时长，再清理所得的文件
error-clean-changed = 它在读取时发生了变化
error-clean-not-a-file = 它是链接或特殊文件

## web/src/notices/posting.rs

error-post-title = 标题必须有可见内容，且不超过 1000 字节。
error-post-secret-in-title = 标题含有 Lanternshelf 自己的秘密，这类内容绝不发出。请换一个。
error-post-copies = 一篇报道可以有 1 到 24 个副本。
error-post-no-such-entry = 在有响应的服务器上，频道没有第 { $entry } 号帖子。如果它曾得到确认，请稍后再试。
error-post-shared-number = 有多条帖子是这个编号，所以没有发出。请说明要更正哪一条：{ $choices }。预览会显示所选帖子的标题。
error-post-choice = { $entry }
error-post-choice-correction = { $entry }（{ $old } 的更正）
error-post-either = { $first }，或 { $second }
error-post-outdated = 第 { $entry } 号帖子已被更正，所以没有发出。这篇报道的最新版本是第 { $newest } 号。要修改它，请发一条对第 { $newest } 号的更正。
error-post-tangled = 这已经是第 { $entry } 号帖子，但频道的分支太多，无法确认。下一条新帖会把它们合并。
error-post-contested = 这已经是第 { $entry } 号帖子，但另一条也是这个编号，得到确认的可能是那一条，所以没有发出。如果这条从未显示过编号，请把它作为第 { $entry } 号的更正发出。
error-post-gap = 频道中第 { $entry } 号及之前的一些帖子暂时无法读取，所以没有发出：这条可能与某条重复，或撤销某次更正。请稍后重试。如果它们已丢失，而你确定这条是新的，请加上 --despite-gaps。
error-post-fewer-copies = 这已经是第 { $entry } 号帖子，只是副本较少。要增加副本，请把它作为该帖的更正发出。
error-post-corrected = 这已经是第 { $entry } 号帖子，且已被第 { $by } 号更正，所以没有发出。要恢复它，请把它作为第 { $by } 号的更正发出。
error-post-maybe-corrected = 第 { $entry } 号帖子显示为已被第 { $by } 号更正，而后者可能属于另一篇报道，所以没有发出。如果是同一篇，请更正第 { $by } 号；否则请把这条作为第 { $own } 号的更正发出。
error-post-closed = 频道已关闭。请新建一个。
error-post-spoiled = 另一个持有频道秘密的人使它无法使用了。请关闭它并新建一个。
error-post-newer = 此频道最后由更新版本的 Lanternshelf 写入。请更新程序。
error-post-no-quorum = 网络中响应的服务器太少，所以没有发出。请稍后重试。
error-post-unread = 频道的最新帖子暂时无法读取。请重试。
error-post-contended = 向此频道发帖的机器太多，所以没有发出。请重试。
error-post-full = 服务器没有空间容纳新频道或此频道的更多副本。请告知管理人。
error-post-unconfirmed = 服务器没有确认，但它仍可能出现。请原样再发一次，不会重复添加。
error-post-story = 无法读取这篇报道：{ $reason }
error-bad-label = 帖子用编号指定；如果两条编号相同，则写成 2-9f03c1aa 这样。
error-no-feed-secret = 这不是频道的秘密，它应以“shelfsecret1”开头。
error-feed-secret-damaged = 频道的秘密已损坏：有字符错误或缺失。请重新复制。
error-feed-secret-newer = 频道的秘密由更新版本的 Lanternshelf 生成。请更新程序。
error-feed-name = 频道名称必须有可见内容，且不超过 160 字节。
error-secret-in-feed-name = 名称含有 Lanternshelf 自己的秘密，所有读者都会看到。请换一个。
error-feed-name-taken = 同名文件太多。请另选文件夹。
error-feed-file-exists = { $path } 已存在，未作改动。请换一个名称。
error-feed-file-unwritten = 无法写入 { $path }：{ $reason }。
error-bad-feed-file = 无法把 { $path } 用作频道：{ $reason }
error-feed-is-no-file = 无法把 { $path } 用作频道：它不是文件。
