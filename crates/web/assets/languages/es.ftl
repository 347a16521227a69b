### Spanish. Model-translated from en.ftl, and not checked by a person.

## index.html

publishing-takes-a-pass = Para publicar hace falta un pase, que los custodios de la red dan a los periodistas. Si lo tienes, detén el cliente y ejecuta { $command }.
files-that-may-hold-keys = Archivos que pueden contener claves de otras noticias ({ $option }), uno por línea
your-lane = Tu carril: { $lane }
monthly-cost = { $size } al mes
post-tab = Canal
cost-of-each-hour = Son { $size } por cada hora que el cliente está en marcha, descargues o no, más las cabeceras de los paquetes. Ese flujo constante es lo que te oculta.
cost-of-a-visit = Una visita rápida gasta hasta { $size } en los primeros diez minutos del cliente, leas o no, y como mucho cinco veces eso en un día.
steady-turns-it-off = { $command } la desactiva.
with-a-pass-they-always-can = Con un pase o con { $option } pueden hacerlo siempre, así que lee desde una carpeta de inicio que no tenga ninguno de los dos.
how-to-change-lane = Para cambiarlo, detén el cliente y ejecuta { $command }.
bridges-count-from-next-start = Se aplica desde el próximo inicio: detén el cliente y ejecuta { $command }.
language = Idioma
what-to-do = Qué hacer
feeds = Canales
search-titles = Buscar en los títulos
keys-in-the-message = Claves del mensaje
change-where-files-are-saved = Cambiar dónde se guardan los archivos
this-publication = Esta publicación
viewer = Visor
the-way-to-this-folder = Ruta de esta carpeta
files = Archivos
how-far-this-step = Avance de este paso
preview = Vista previa
the-feeds-entries = Entradas del canal
bridges = Puentes
in-this-folder = En esta carpeta
model-translated = Un modelo de lenguaje tradujo esta página y nadie la ha revisado. En caso de duda, lee el texto en inglés.
the-up-and-down-arrow = Las flechas arriba y abajo pasan de una fila a otra.
stay-on-this-lane = Seguir en este carril
stories = Noticias
get-a-file = Obtener un archivo
publish = Publicar
follow-feeds = Seguir canales
paste-a-feeds-address = Pega la dirección de un canal, o una lista entera
follow = Seguir
kept-follows-and-stories = Los canales y noticias que conservas se guardan cifrados en esta computadora y se pueden leer sin conexión. No se registra qué noticias abriste.
passphrase = Frase de contraseña
the-same-again = Repítela
disk-space-for-stories = Espacio en disco para noticias, en MB
all-of-it-is-taken = Se ocupa todo de una vez, para que su tamaño no revele nada. Se conservan las noticias más recientes. Con 0, solo los títulos.
delete-what-is-kept = Eliminar lo conservado
stories-from-the-feeds = Las noticias de los canales que sigues llegan en lugar del relleno, antes de que las pidas. Abrir una que ya llegó es inmediato, y nadie en la red puede verlo.
mark-all-as-read = Marcar todo como leído
copy-its-address = Copiar su dirección
unfollow = Dejar de seguir
back-to-the-list = ← Volver a la lista
paste-a-key = Pega una clave, o el mensaje entero en el que llegó
look-up = Buscar
cancel-the-look-up = Cancelar la búsqueda
a-key-is-a-long = Una clave es un código largo que empieza por «shelf1» y abre un archivo o una carpeta. La reparte quien publicó el archivo, a menudo dentro de un enlace.
size = Tamaño
saves-in = Se guarda en
change = Cambiar
copy-link = Copiar enlace
try-another-copy = Probar otra copia
close = Cerrar
download-with-the-browser = Descargar con el navegador
search-the-text = Buscar en el texto
find-names = Buscar nombres
try-again = Reintentar
you-will-see-what = Antes de que se envíe nada, verás qué va a salir y qué puede revelar.
check-for-a-raise = Ver si ha aumentado
options = Opciones
leave-out-these-names = Excluir estos nombres o patrones, uno por línea
include-hidden-files = Incluir archivos ocultos
index-the-text = Indexar el texto, para que los lectores puedan buscar en él
for-a-new-edition = Para una nueva edición, la clave de la anterior. Solo pagas por lo que ha cambiado
review-with-these-options = Revisar con estas opciones
choose-a-file-or-folder = Elegir un archivo o carpeta
before-you-publish = Antes de publicar
use-a-copy-without-positions = Usar una copia sin ubicaciones, nombres, dispositivos ni fechas
publish-for-good = Publicar para siempre
cancel = Cancelar
a-feed-brings-your-stories = Un canal lleva tus noticias a sus seguidores y demuestra que son tuyas. También las vincula entre sí.
choose-a-feeds-secret-file = Elegir el archivo secreto de un canal
make-a-new-feed = Crear un canal
the-name-that-followers-see = El nombre que ven los seguidores
choose-where-to-keep-it = Elegir dónde guardarlo
its-address-for-readers = Su dirección, para los lectores
list-its-entries-to-correct = Ver sus entradas, para corregir una
do-not-correct-it = No corregirla
title = Título
the-storys-key = Clave de la noticia
the-number-that-it-corrects = Número de la entrada que corrige, si corrige alguna
copies = Copias
more-copies-make-a-story = Con más copias es más difícil silenciar una noticia incautando sus servidores. Cada una vuelve a publicar la noticia y la página del canal. Verás el costo total antes de que se envíe nada.
post = Enviar
transfers = Transferencias
transfers-outlast-the-tab = Las transferencias continúan aunque cierres esta pestaña.
a-saved-document-can-contact = Un documento guardado puede conectarse a internet cuando lo abres en otro programa, así que abre los dudosos sin conexión.
unfinished-saves = Descargas sin terminar
these-are-pieces-of-documents = Son trozos de documentos, en carpetas ocultas. Para terminar uno, pega su clave y guárdalo de nuevo.
unfinished-publishing = Publicaciones sin terminar
the-client-keeps-no-file = El cliente no guarda nombres de archivo. Para terminar, o para volver a ver una clave, elige otra vez el mismo archivo o repite la entrada. Lo ya subido no se paga dos veces, salvo que el archivo se haya cambiado o movido.
forget-it = Olvidarlo
outside-a-fast-visit-two = Fuera de una visita rápida, dos servidores que comparen lo que ven pueden vincularte con un archivo.
other-lanes = Otros carriles
lane = Carril
speed = Velocidad
a-month = Al mes
a-rare-lane = Un carril poco usado es una multitud más pequeña en la que esconderse.
stop-the-client = Detener el cliente
you-connect-only-through-bridges = Solo te conectas a través de puentes.
blocked-or-watched-use-bridges = ¿Te bloquean o te vigilan? Usa puentes
a-bridge-is-an-unlisted = Un puente es una entrada que no figura en ninguna lista y parece un sitio web normal. Consigue tres, de voluntarios distintos.
paste-all-of-your-bridges = Pega las líneas de todos tus puentes
use-these-bridges = Usar estos puentes
use-none = No usar ninguno
what-others-can-see = Qué pueden ver los demás
whoever-watches-your-connection = Quien vigila tu conexión
sees-that-you-run-lanternshelf = ve que usas Lanternshelf, en qué carril y cuándo.
your-proxy-may-disguise-that = Tu proxy puede disimularlo.
they-cannot-tell-whether = No puede saber si descargas algo, ni qué.
one-volunteers-server = El servidor de un voluntario
knows-your-address = conoce tu dirección IP o el archivo, nunca ambos. Dos que colaboren, en los dos extremos de tu ruta, pueden vincularlos y averiguar qué sigues.
whoever-searches-this-computer = Quien registre esta computadora
finds-the-files = encuentra los archivos que guardaste. Lanternshelf no almacena claves ni historial, y los canales y noticias solo si los conservas, cifrados.
whoever-watches-sees-when = Quien vigila ve cuándo empiezas. Si empiezas justo cuando sale una noticia, puede adivinar por qué.
path = Ruta
go = Ir
up = Subir
choose-this-folder = Elegir esta carpeta

## site/parts.html

needs-script = Este lector necesita JavaScript y WebAssembly. Actívalos para esta página o instala el programa Lanternshelf, cuyos comandos no necesitan ninguno de los dos.
needs-web-assembly =
    Este lector necesita WebAssembly, y este navegador no lo tiene o lo tiene desactivado.
    Actualiza el navegador o usa otro. El Navegador Tor solo lo permite en el nivel Estándar, y el modo de aislamiento (Lockdown Mode) solo en los sitios que excluyas.
    Si necesitas esas protecciones, consérvalas e instala el programa Lanternshelf en una computadora.
copy-that-needs-no-trust = Para tener una copia que no exija esa confianza, guarda { $file }, compruébalo como indica la guía para lectores, con la clave de firma de la red que te dé alguien de confianza, y ábrelo desde tu dispositivo. O instala el programa Lanternshelf.
the-reader-as-one-file = el lector en un solo archivo
read-without-showing-what = Lee sin mostrar lo que lees
this-page-fetches-news-documents = Esta página trae noticias, documentos y videos de una red mantenida por voluntarios. Es gratis y no necesita cuenta.
your-phone-company-or-wi = Tu compañía telefónica o el dueño del wifi ve que usas Lanternshelf, pero no lo que lees.
to-hide-that-it-uses = Para ocultar lo que lees, gasta datos todo el tiempo que está abierta, aunque no leas nada.
do-you-pay = ¿Pagas por los datos que usas?
keep-your-ways-into = Conservar tus entradas a la red con una frase de contraseña
the-first-servers = Los primeros servidores a los que te conectas ven tu dirección IP. Sin frase de contraseña, este archivo elige otros cada vez que lo abres, y cada uno nuevo podría ser de un espía.
yes-save-data = Sí: ahorrar datos
no-be-fast = No: ir rápido
nothing-connects-until-you-answer = Nada se conecta hasta que respondas. Si Lanternshelf está bloqueado o es peligroso donde estás, pega antes un puente más abajo: es una entrada secreta.
paste-bridges-again = Hazlo aunque ya lo hayas hecho antes.
this-file-keeps-bridges = Este archivo solo conserva puentes con una frase de contraseña.
your-file-opens-within = Tu archivo se abrirá en menos de un minuto, en un momento al azar. Empieza contigo muy poca gente para ocultar una petición ahora mismo.
open-it-now-anyway = Abrirlo ya de todos modos
whoever-runs-this-website-could = Quien gestiona este sitio web podría alterarlo para espiarte.
begin-with-a-fast-visit = Empezar con una visita rápida
each-tab-has-a-lane = Cada pestaña tiene su propio carril y gasta esta cantidad.
without-a-passphrase-this-file = Sin frase de contraseña, este archivo olvida lo que gastaron las visitas anteriores del día.
this-browser-could-not-store = Este navegador no pudo almacenar tus puentes. Guarda sus líneas y vuelve a pegarlas la próxima vez que cargues esta página.
keep-this-tab-open-until = Deja esta pestaña abierta hasta que termine la descarga, o empezará de nuevo. Una carpeta llega como zip.
keep-saves-under-a-passphrase = Conservar las descargas con una frase de contraseña
if-this-tab-is-closed = Si se cierra esta pestaña, abre la página otra vez y desbloquea tus descargas, y continuarán. Una carpeta llega como zip.
keep-your-follows = Conservar tus canales para la próxima visita
they-stay-in-this-browser = Se quedan en este navegador, cifrados. Quien registre este dispositivo ve que conservas algo, y más o menos cuánto, pero no qué. No se registra nada más de lo que abres. Una frase de contraseña perdida no se puede recuperar.
this-browser-has-no-room = Este navegador no tiene espacio para conservar tus últimos canales o descargas. Deja esta pestaña abierta hasta que terminen, o libera espacio.
whoever-searches-this-device = Quien registre este dispositivo
finds-the-files-that-you-saved = encuentra los archivos que guardaste y el historial de tu navegador. Ahí queda cada enlace que abriste, con su clave, y el navegador puede sincronizarlo con tu cuenta. Para que una clave no quede ahí, usa una pestaña privada o pega la clave en esta página. La parte de un enlace que sigue a # no se envía a ningún servidor.
this-page-stores-your-guards = Esta página almacena tus servidores guardianes, tu carril, tus puentes y la hora de tu última visita, y ninguna clave.
with-a-passphrase-this-file = Con una frase de contraseña, este archivo almacena tus servidores guardianes, tus puentes y la hora de tu última visita.
it-stores-follows-and-unfinished = Los canales y las descargas sin terminar solo se almacenan si lo pides, con una frase de contraseña.
erase-that = Borrar eso
can-you-trust-this-copy = ¿Puedes confiar en esta copia?
whoever-serves-this-site-sees = Quien sirve este sitio ve que viniste. También podría alterarlo, solo para ti, y enterarse así de todo lo que lees. Ninguna página puede comprobarse a sí misma.
no-website-can-alter = Ningún sitio web puede alterar este archivo. Quien te lo dio sí pudo hacerlo, así que comprueba su firma como indica la guía para lectores.
page-did-not-load = El lector no se cargó. Revisa tu conexión y vuelve a cargar la página.

## language.js

untranslated = En inglés: { $text }

## transfers.js

comma = { ", " }
between-facts = { " · " }
keep-this-key-somewhere-safe = Guarda esta clave en un lugar seguro.
it-is-not-stored = No está almacenada, y nadie puede volver a generarla.
until-you-copy-post = Hasta que la copies, la envíes a un canal o la quites, quien tenga esta computadora y el archivo sin cambios puede volver a generarla.
the-client-stopped-first = El cliente se detuvo antes, así que copiarla ya no impide que quien tenga esta computadora y el archivo sin cambios vuelva a generarla. Para impedirlo, ejecuta `lanternshelf open` y pulsa «Olvidarlo».
failed-no-file-was-saved = Falló; no se guardó ningún archivo.
failed-there-is-no-key = Falló; no hay clave.
failed-the-post = Falló; la entrada no está confirmada.
cancel-this-save = ¿Cancelar esta descarga?
cancel-the-save = Cancelar la descarga
cancel-this-publish = ¿Cancelar esta publicación?
cancel-the-publish = Cancelar la publicación
cancel-this-post = ¿Cancelar esta entrada?
cancel-the-post = Cancelar la entrada
your-downloads = tus descargas
transfer-about = { $name } en { $place }, { $date }
the-fetched-so-far = Se eliminará lo descargado hasta ahora ({ $done }), junto con lo que haya dejado un intento anterior.
it-will-have-no-key = No tendrá clave, así que nadie podrá leer lo que se ha subido.
post-may-still-appear = Si los servidores ya la tienen, aparecerá igualmente.
go-on-with-it = Continuar
without-a-copy = Sin una copia de la clave, nadie puede obtener el archivo.
forget-this-key = ¿Olvidar esta clave?
forget-the-key = Olvidar la clave
keep-it = Conservar
from-place = desde { $place }
to-place = a { $place }
transfer-news = { $name }: { $news }
review-again = Revisar de nuevo
resume = Reanudar
resume-now = Reanudar ahora
download-it-again = Descargar de nuevo
go-on-in-this-tab = Continuar en esta pestaña
pause = Pausar
save-elsewhere = Guardar en otro lugar
clear = Quitar
post-to-a-feed = Enviar a un canal
names-that-had = Nombres que hubo que cambiar
done-of-size = { $done } de { $size }
posting-on-a-slow-lane = Enviando. En un carril lento tarda un minuto o más.
fetching = Descargando: { $amount }
publishing = Publicando: { $amount }
collecting-the-servers-receipts = Reuniendo los recibos de los servidores…
save-is-held = Esta descarga continuará sola en menos de un minuto. Empezar en un momento al azar te oculta mejor.
another-tab-is-saving = Otra pestaña tiene esta descarga. Continuará aquí cuando se cierre esa pestaña.
save-is-waiting = No está llegando nada; van { $amount }. Esta descarga continuará sola en cuanto la red responda.
publish-is-waiting = No se está enviando nada; van { $amount }. Esta publicación continuará sola en cuanto la red responda.
paused-at = En pausa en { $amount }.
verified-and-handed = Verificado y entregado a tu navegador. Búscalo en sus descargas.
posted-as-no-followers = Enviada con el n.º { $number }. Los seguidores la verán el { $date }.
verified-and-saved = Verificado y guardado.
published-every-block = Publicado. Cada bloque está en tres servidores.
save-has-stalled = esperando a la red
time-left = tiempo restante: aprox. { $time }
post-became-dearer = Otro equipo acaba de enviar una entrada con más copias. Costo: { $amount } más de lo dicho.

## pdf-find.js

searched-only-readable =
    Solo se buscó en lo que se pudo leer: { $searched } de { $count ->
        [one] { $count } página
       *[other] { $count } páginas
    }.
searched-only-arrived =
    Solo se buscó en lo que ha llegado: { $searched } de { $count ->
        [one] { $count } página
       *[other] { $count } páginas
    }.
find-in-this-pdf = Buscar en este PDF
find = Buscar
find-the-next-match = Buscar la siguiente coincidencia
find-the-match-before = Buscar la coincidencia anterior
fetch-all-and-search-every = Traerlo todo ({ $size }) y buscar en todas las páginas
searching-from-page = Buscando desde la página { $page }…
the-search-broke-off = La búsqueda se interrumpió. { $reason }
match-on-page = Coincidencia { $number } de { $count }, en la página { $page }.
no-match = Sin coincidencias.
its-lines-were-joined = Sus líneas se unieron por conjetura, así que puede que el documento no diga esto.
pages-maybe-unsearched =
    { $count ->
        [one] { $count } página puede
       *[other] { $count } páginas pueden
    } tener texto en el que no se puede buscar, como un escaneo.
pages-without-text =
    { $count ->
        [one] { $count } página no tiene
       *[other] { $count } páginas no tienen
    } texto en el que buscar.
this-pdf = Este PDF

## summary.js

to-publish-folder =
    Se publicará: la carpeta «{ $name }», { $count ->
        [one] { $count } archivo
       *[other] { $count } archivos
    }, { $size }
to-publish-file = Se publicará: «{ $name }», { $size }
unread-unknown-format = un formato desconocido
unread-data-track = una pista de datos
unread-too-large = demasiado grande
unread-too-deep = demasiados niveles anidados
unread-too-many = demasiados detalles
unread-broke-off = la comprobación se interrumpió
unread-not-drawn = no se pudo examinar en busca de texto tapado
title-and-count = { $title }: { $count }
files-say-where-they-were = Los archivos indican dónde se crearon. Los lectores pueden encontrar el lugar en un mapa.
how-to-remove-positions = Las fotos y los vídeos pueden limpiarse aquí. De un PDF u otro archivo, saca la imagen y pon una copia limpia, o quita la ubicación con otra herramienta.
nothing-in-the-folder-fits = Nada de la carpeta encaja con «{ $pattern }», así que no excluye nada.
this-is-a-new-edition = Esta es una nueva edición de «{ $base }». La clave antigua sigue abriendo la antigua, y quien tenga ambas claves puede ver que están relacionadas.
its-search-index-adds =
    Su índice de búsqueda añade { $size } y no cubre { $count ->
        [one] { $count } archivo
       *[other] { $count } archivos
    }.
readers-will-not-be-able = Los lectores no podrán buscar en su texto.
time-about-on-the-lane = Tiempo: aproximadamente { $time } en el carril { $lane }.
these-details-could-identify = Estos detalles podrían identificarte a ti o a una fuente. Se publicarán tal cual.
videos-that-will-stall = Videos que se cortarán
readers-can-open-the-keys = Los lectores pueden abrir las claves de estos archivos. Asegúrate de que ninguna sea de una edición anterior.
files-with-keys = Archivos con claves
files-only-partly-checked = Archivos comprobados solo en parte
files-not-checked = Archivos sin comprobar
more-files-not-checked-too = Más archivos sin comprobar, demasiados para listarlos: { $unlisted }
left-out = Excluidos
files-and-folders = Archivos y carpetas
no-check-finds-everything = Ninguna comprobación lo encuentra todo, y ninguna lee lo que los documentos dicen o muestran.
publishing-cannot-be-undone-whoever = Publicar no se puede deshacer. Quien tenga la clave puede leer todo esto, incluidos los nombres.
this-summary = Este resumen es de una copia limpia, guardada como { $path }. El original no ha cambiado. { $caution }
not-cleaned-and-left-out = Sin limpiar, y excluidos: { $count }
text-is-covered = Hay texto tapado, pero no eliminado. Los lectores pueden copiarlo y buscarlo.
media-is-hidden = Hay imagen o sonido ocultos, pero no eliminados. Los lectores pueden recuperarlos.
in-file = en { $name }
details-in-files =
    { $kind }: { $values } en { $count ->
        [one] { $count } archivo
       *[other] { $count } archivos
    }
hashes-for-a-court = SHA-256 de cada original, para un tribunal
detail-covered-text = Texto tapado
detail-hidden-media = Imagen o sonido ocultos
detail-gps-position = Posición GPS
detail-place = Lugar
detail-network-address = Dirección de red
detail-author = Autor
detail-last-handled-by = Última edición por
detail-comment-or-change-by = Comentario o cambio de
detail-owner = Propietario
detail-sender-or-recipient = Remitente o destinatario
detail-person-named = Persona nombrada
detail-mail-address = Dirección de correo
detail-account = Cuenta
detail-folder-path = Ruta de carpeta
detail-organisation = Organización
detail-copyright = Derechos de autor
detail-unshown-text = palabras que ninguna página muestra
detail-serial-number = Número de serie
detail-computer-or-printer = Computadora o impresora
detail-make-or-model = Marca o modelo
detail-software = Software
detail-time-zone = Zona horaria
detail-time = Fecha y hora
detail-document-id = Identificador del documento
detail-other-text = Otro texto
unread-damaged = dañado
unread-encrypted = cifrado
how-to-remove-covered-text = Si debe ser secreto, bórralo con una herramienta que elimine de verdad lo tachado, o publica imágenes de las páginas. Después comprueba el archivo nuevo.
how-to-remove-hidden-media = Una copia limpia no lo contiene. Si solo puede quitarse recodificando, la limpieza indica cómo.
clean-copy-can-identify = La propia imagen aún puede identificar la cámara, por el ruido de su sensor y su forma de codificar. Lo que muestra y su sonido pueden identificar un lugar o a una persona.
video-will-stall = El video se cortará, porque la visita de un lector lleva { $megabits } Mbit/s. Haz uno más pequeño y límpialo: { $command }

## site/vault.js

kept-is-deleted = Lo que se conservaba ha sido eliminado.
that-is-not-the-passphrase = Esa no es la frase de contraseña con la que se conservan tus canales y descargas.
your-follows-and-saves-were = Tus canales y descargas los conservó una versión más reciente de esta página. Vuelve a cargarla.

## allowance.js

this-allowance-would-stand-out = Esta cuota llamaría la atención
spend-it-anyway = Gastarla de todos modos
wait = Esperar
asking-the-stewards = Preguntando a los custodios…
the-allowance-shown = La cuota mostrada es la última de la que tiene noticia el cliente.
your-allowance = Tu cuota: { $text }.

## arriving.js

how-much-has-arrived = Cuánto ha llegado
loading-size = Cargando { $size }…

## article-files.js

picture-past-limit = Imagen no mostrada: el artículo tiene demasiadas, o son demasiado grandes
the-picture-is-not-here = La imagen aún no ha llegado
the-article-has-too-many = El artículo tiene demasiadas, o son demasiado grandes.
picture-failed = Imagen no mostrada. { $reason }
picture-damaged = Imagen no mostrada: está dañada
style-sheets =
    { $count ->
        [one] { $count } hoja de estilo
       *[other] { $count } hojas de estilo
    }
pictures =
    { $count ->
        [one] { $count } imagen
       *[other] { $count } imágenes
    }
fetch-both = Traer { $sheets } y { $pictures }
fetch-files = Traer { $files }
in-brackets = ({ $text })
outside-picture-not-fetched = Imagen externa, no descargada: { $address }
picture-not-included = Imagen no incluida: { $name }
picture-of-other-kind = Imagen no mostrada: { $name } no es un PNG, JPEG, GIF o WebP de hasta 20 MB
unnamed-picture-of-other-kind = Imagen no mostrada: no es un PNG, JPEG, GIF o WebP de hasta 20 MB

## article-links.js

lanternshelf-does-not-open = Lanternshelf no lo abre. Visitarlo podría mostrar a ese sitio, y a quien vigila tu conexión, quién eres y que leíste este artículo. Si lo necesitas, usa el Navegador Tor, y no de inmediato.
you-are-asked-because = Se te pregunta porque los estilos de este artículo pueden ocultar o disfrazar sus botones.
back-to-the-article = Volver al artículo
is-not-included = ({ $name } no está incluido)
the-article-has-no-such = El artículo no tiene ese lugar.
outside-link = (enlace externo: { $address })
this-link-leads-outside-lanternshelf = Este enlace lleva fuera de Lanternshelf
copy-the-address = Copiar la dirección
copied-the-address = Dirección copiada.
the-browser-did-not-let = El navegador no dejó que la página lo copiara.
open = Abrir
key-ending = clave { $ending }
open-the-key = ¿Abrir la clave { $ending }?
looking = Buscando…
feed-fingerprint = canal { $fingerprint }
following = Siguiendo
follow-the-feed = ¿Seguir el canal { $fingerprint }?

## article.js

the-article-in-the-frame = El artículo del recuadro es de quien lo publicó. No ejecuta nada ni contacta con nadie.
this-is-what-readers = Esto es lo que verán los lectores. También reciben el código fuente entero, con sus comentarios y texto oculto.
it-has-styles = Tiene estilos propios, que pueden ocultar texto e imitar botones. Las fuentes e imágenes que mencionan no se muestran.
they-hide-some = Ocultan parte del texto de este artículo. El archivo guardado lo contiene.
scripts-controls-embedded-content = Esta vista omite scripts, controles, contenido incrustado y notas para programas. El archivo guardado los contiene.
formula-left-out = (Aquí se omite una fórmula. El archivo guardado la contiene.)
control-left-out = (Aquí se omite un campo o un botón. El archivo guardado lo contiene.)
drawing-left-out = (Aquí se omite un dibujo o un marco. El archivo guardado lo contiene.)
the-article = El artículo
this-article = Este artículo no está en UTF-8 ni en la codificación que declara, así que algunos caracteres son incorrectos.
some-of-this-articles-style = Faltan algunas hojas de estilo de este artículo. Sin ellas, los números pueden juntarse o perder su signo.
missing-from-preview =
    { $count ->
        [one] { $count } enlace o imagen apunta a un archivo
       *[other] { $count } enlaces o imágenes apuntan a archivos
    } que los lectores no recibirán. Publica una carpeta que los contenga todos, con el artículo como index.md o index.html.

## bridges.js

whoever-watches-your-connection-will-see = Quien vigila tu conexión verá que te conectas a los servidores públicos de Lanternshelf.
bridges-set =
    { $count ->
        [one] { $count } puente configurado
       *[other] { $count } puentes configurados
    }.
no-bridge-is-set = No hay ningún puente configurado.
connect-without-bridges = ¿Conectar sin puentes?
connect-directly = Conectar directamente
keep-the-bridges = Mantener los puentes

## documents.js

some-of-this-file = Puede que aquí falte parte de este archivo: está dañado, es demasiado largo o usa una codificación que no declara, o tiene partes que no se pueden leer, como escaneos y archivos internos. El archivo guardado lo contiene todo.
this-is-only-the-start = Esto es solo el principio.
this-is-the-documents-text = Este es el texto del documento, sin su formato ni sus imágenes.
fetch-all = Traerlo todo ({ $size })
attachments =
    { $count ->
        [one] { $count } adjunto
       *[other] { $count } adjuntos
    }
messages =
    { $count ->
        [one] { $count } mensaje
       *[other] { $count } mensajes
    }
save = Guardar
show-more-of-the-other = Mostrar más (quedan { $count })

## feeds.js

a-new-feed = Un canal nuevo
count-is-new = sin leer
changed-an-entry = Cambió una entrada
closed = Cerrado
all-stories = Todas las noticias
new-view = Nuevas
feed-forked = { $feed } ha cambiado o quitado una entrada. Puede que le hayan robado su secreto.
feed-unconfirmed = { $feed } puede tener noticias más recientes, que los servidores por los que llegas a él no están transmitiendo.
feed-incomplete = { $feed } tiene entradas que ahora no se pueden leer. Puede que corrijan las que se muestran.
the-networks-front-page = La portada de la red
fingerprint = Huella { $fingerprint }
compare-the-fingerprint = Otro canal que sigues tiene un nombre parecido a este. Cualquiera puede usar cualquier nombre, así que compara la huella con la que da la propia fuente.
this-feed = Este canal
its-owner-has-closed = Su dueño ha cerrado este canal, así que no llegará nada más.
not-checked-while-offline = No se comprueba sin conexión
looking-for-its-newest-stories = Buscando sus noticias más recientes…
nothing-has-come-yet = Aún no ha llegado nada
not-found = No encontrado: aún no tiene entradas, o está en otra red
it-has-no-entries = No tiene entradas

## field.js

go-faster-for-one-hour = Ir más rápido durante una hora
go-faster-for-four-hours = Ir más rápido durante cuatro horas
ask-faster-for-one-hour = ¿Ir más rápido durante una hora?
ask-faster-for-four-hours = ¿Ir más rápido durante cuatro horas?
faster-lane-is-seen = Quien vigila tu conexión verá que has elegido el carril más rápido, como hacen quienes descargan o publican algo grande. No verá para qué es ni cuándo terminas.
it-does-not-stop-when = No se detiene cuando llega tu archivo, porque eso revelaría su tamaño. Detener el cliente lo termina antes y revela lo mismo.
this-would-then-take-about = Entonces tardaría aproximadamente { $time }. El carril más rápido empieza en aproximadamente { $wait } y necesita 5 Mbit/s.
it-uses-of-data-whether = Gasta { $size } de datos, descargues algo o no.
go-faster = Ir más rápido
not-now = Ahora no
at-your-speed-this-takes = A tu velocidad tarda aproximadamente { $time }.
the-faster-lane-begins = El carril más rápido empieza en aproximadamente { $time }.
the-faster-lane-lasts = El carril más rápido dura aproximadamente { $time } más.
then-play-or-save-it = No se descarga nada hasta que lo reproduzcas o lo guardes.
the-save-begins-at-once = La descarga empieza de inmediato.
this-ends-the-faster-lane = Esto pone fin al carril más rápido. Si ya ha empezado, quien vigile tu conexión lo verá terminar antes de tiempo y podrá deducir el tamaño de tu archivo.
the-faster-lane-uses = Desde ahora hasta su final, el carril más rápido usa { $size }.

## following.js

following-its-stories-will-arrive = Ya lo sigues. Sus noticias llegarán solas.
following-feeds-their-stories =
    Ya sigues { $count ->
        [one] { $count } canal
       *[other] { $count } canales
    }. Sus noticias llegarán solas.

## format.js

just-now = ahora mismo

## http.js

client-has-stopped = El cliente se ha detenido. Ejecuta `lanternshelf open` para iniciarlo de nuevo.
that-text-is-too-long = Ese texto es demasiado largo. Pega solo la parte con la clave.
the-client-did-not-understand = El cliente no entendió la petición. Ejecuta `lanternshelf open` otra vez.
the-fetch-failed-part = La descarga falló a medio camino.
the-articles-frame-did = El recuadro del artículo no se cargó. Inténtalo de nuevo.

## item.js

looking-for-the-linked-file = Buscando el archivo enlazado…
at-most = como máximo { $amount }
save-the-whole-folder = Guardar toda la carpeta
time-to-save-it = Tiempo para guardarlo
expected-wait = Espera prevista
posted-by = Publicado por { $feed } { $fingerprint } con el n.º { $number } el { $date }: { $title }
no-feed-that-you-follow = Ningún canal que sigues incluye esta clave, así que nada indica aquí quién la publicó.
cannot-tell-while-locked = Tus canales están bloqueados, así que esta página no puede saber si alguno incluye esta clave o la ha corregido. Desbloquéalos para verlo.
none-it-has-arrived = Ninguna: ya ha llegado
about-time = aprox. { $time }
untitled = Sin título
saving-see-transfers-below = Guardando { $name }. Mira Transferencias, más abajo.
downloads-are-running =
    Hay { $count ->
        [one] { $count } descarga
       *[other] { $count } descargas
    } en curso en el navegador, y más congelarían esta página. Usa Guardar, o espera a que termine una.
error-too-many-streams = Hay demasiados archivos en camino al navegador. Usa Guardar, o cierra una pestaña.

## keeping.js

keep-follows-and-stories-they = Conservar canales y noticias: se olvidan al detener el cliente
unlock-your-kept-follows = Desbloquear tus canales y noticias conservados
follows-are-kept = Se conservan los canales, y también las noticias marcadas como «Conservada»
keep-them = Conservarlos
unlock = Desbloquear
change-the-size = Cambiar el tamaño
the-two-passphrases-differ-type = Las dos frases de contraseña no coinciden. Escríbelas de nuevo.
the-feeds-on-this-page = Los canales de esta página siguen aquí hasta que se detenga el cliente. Los que sigan bloqueados se pierden para siempre.
delete-the-kept-follows = ¿Eliminar los canales y noticias conservados?
delete-them = Eliminarlos
the-disk-has-room = En el disco solo caben { $size } de eso.
stories-have = Las noticias disponen de { $size }.
changing-that-takes-the-passphrase = Para cambiarlo hace falta la frase de contraseña.

## key.js

copy-the-key = Copiar la clave
the-key-as-a-qr = La clave como código QR
the-address-as-a-qr = La dirección como código QR
copied = Copiado
press-ctrl-c-to-copy = Pulsa Ctrl+C para copiar
of-name = de { $name }

## links.js

the-link-holds-the-key = El enlace contiene la clave, así que abre toda la publicación.
the-link-to-this-file = El enlace a este archivo
copy-it = Copiarlo
copied-notice = Copiado.

## listing.js

search-for-words = Busca palabras, o una frase entre comillas
find-a-file = Busca un archivo por su nombre. Su texto no se indexó
searching = Buscando…
fetching-the-list-of-files = Trayendo la lista de archivos…
only-and-its-folders-were = Solo se buscó en «{ $folder }» y sus carpetas, no en toda la publicación.
names-inside-zips-and-mail = No se buscó en los nombres de dentro de zips y correos.
this-folder-is-empty = Esta carpeta está vacía
items =
    { $count ->
        [one] { $count } elemento
       *[other] { $count } elementos
    }
items-showing =
    { $total ->
        [one] { $total } elemento
       *[other] { $total } elementos
    }; se muestran { $count }
files-with-name =
    { $count ->
        [one] { $count } archivo tiene
       *[other] { $count } archivos tienen
    } eso en el nombre
the-first-files = Los primeros { $count } archivos con eso en el nombre
files-in-first-names =
    { $count ->
        [one] { $count } archivo
       *[other] { $count } archivos
    } en los primeros { $next } de { $entries } nombres
stop = Detener
find-more = Buscar más
show-more = Mostrar más
folder = Carpeta

## locked.js

not-connected = Sin conectar

## lookup.js

key-ending-in = Clave { $number }, terminada en { $ending }
key-number = clave { $number }
more-keys-damaged =
    { $count ->
        [one] { $count } clave más está dañada o incompleta
       *[other] { $count } claves más están dañadas o incompletas
    }.
keys-damaged =
    { $count ->
        [one] { $count } clave está dañada o incompleta
       *[other] { $count } claves están dañadas o incompletas
    }.
the-message-holds-keys-choose =
    El mensaje contiene { $count ->
        [one] { $count } clave
       *[other] { $count } claves
    }. Elige cuál buscar.

## pdf-text.js

comments-form-entries-and-attachments = Comentarios, campos de formulario y adjuntos

## pdf.js

pdf-keys = Teclas: ← y → o P y N pasan página, Inicio y Fin saltan, + y − amplían y reducen, 0 ajusta, / busca.
this-pages-number = El número de esta página no está comprobado. En algunos PDF editados es incorrecto y se salta una página.
the-page = La página
fetching-page = Trayendo la página { $page }…
fetching-the-page = Trayendo la página…
so-far = { $done } de { $total } hasta ahora
page-its-text-follows = Página { $page }. A continuación, su texto.
of-pages = de { $count }
page-of = { $page } de { $count }
this-page-has-no-text = Esta página no tiene texto que se pueda leer en voz alta.
page-incomplete = Página { $page }: una parte no se pudo dibujar como quería su autor, así que puede faltar algo.
its-comments-and-form-entries = Sus comentarios y campos de formulario aparecen debajo.
page-number-of = Página { $page } de { $count }
next = Siguiente
next-page = Página siguiente
previous = Anterior
previous-page = Página anterior
page = Página
check-by-fetching-more = Comprobar trayendo más
the-text-of-this-page = El texto de esta página

## picker.js

save-files-in = Guardar los archivos en
that-is-a-file-choose = Eso es un archivo. Elige una carpeta.
and-more-type-a-path = Y { $more } más. Escribe una ruta para llegar a ellos.

## player.js

only-sound-is-played = Solo se reproduce el sonido. Si el archivo tiene imagen, este navegador no puede decodificarla: guarda el archivo y ábrelo en un reproductor.
no-sound-is-played = No se reproduce sonido. Si el archivo lo tiene, este navegador no puede decodificarlo: guarda el archivo y ábrelo en un reproductor.
its-length-is-a-guess = Este archivo no indica cuánto dura, así que la duración es una estimación. Un salto hacia delante espera a todo lo que hay en medio.
its-sound-is-not-played-here = Su sonido no se puede reproducir mientras llega. Guarda el archivo y ábrelo en un reproductor.
the-start-is-not-played = Este vídeo se recortó, y su comienzo ({ $time }) no puede reproducirse aquí. Guarda el archivo y ábrelo en un reproductor.
this-browser-would-show-cuts = Esto se editó, y este navegador reproduciría lo que se cortó. Guarda el archivo y ábrelo en un reproductor.
this-cannot-be-played-any = No se puede seguir reproduciendo: el archivo está dañado aquí, o este navegador no puede decodificarlo. Guárdalo y ábrelo en un reproductor.
this-cannot-be-shown-here = No se puede mostrar aquí: la descarga falló, o el navegador no conoce el formato. Prueba con Guardar.
nothing-is-arriving-this-goes = No está llegando nada. Continuará solo en cuanto la red responda.
not-the-kind-it-says = No se puede mostrar aquí: no es el tipo de archivo que indica su nombre.

## post-form.js

this-corrects-no-change = Esto corrige la n.º { $number }, «{ $title }». Cambia el título, la clave o ambos.

## post.js

few-clients-use-the-lane = Pocos clientes usan el carril { $lane }, y un canal vincula sus entradas, así que quien vigile quién está conectado puede llegar de ellas a ti. Guarda la clave, detén el cliente y envía la entrada más tarde con «{ $command }».
choose-the-feeds-secret-file = Elige el archivo secreto del canal
give-the-feed-a-name = Primero ponle nombre al canal.
keep-the-feeds-secret-in = Guardar el secreto del canal en
post-to-name = Enviar a { $name }
fingerprint-its-secret = Huella { $fingerprint }. Su secreto está en { $file }. Quien tenga ese archivo puede enviar entradas, y sin él tú no puedes.
give-this-to-readers = Dásela a los lectores. Les permite seguir el canal, pero no enviar entradas.
reading-the-feed = Leyendo el canal…
no-entry-was-found = No se encontró ninguna entrada.
some-entries =
    { $count ->
        [one] { $count } entrada
       *[other] { $count } entradas
    } de { $last }. Escribe el número de cualquier otra.
all-entries =
    { $count ->
        [one] { $count } entrada
       *[other] { $count } entradas
    }.
entry-number = N.º { $number }
entry-corrects = corrige la n.º { $number }
entry-corrected-by = corregida por la n.º { $number }
correct = Corregir
entry-number-and-title = n.º { $number }, { $title }
nothing-was-posted-since = No se envió nada, porque el formulario cambió entretanto. Pulsa Enviar otra vez.
this-client-published-the-story = Este cliente publicó la noticia y ha seguido en marcha desde entonces. Esperar unas horas separa la entrada de la subida.
it-is-safer-to-post = Es más seguro enviarla más tarde
go-on-anyway = Continuar de todos modos
post-later = Enviar más tarde
entries-may-be-missing = Pueden faltar entradas hasta la n.º { $gap }, así que esta podría repetir una o deshacer una corrección. Continúa solo si sabes que es nueva.
part-of-the-feed-cannot = Parte del canal no se puede leer
reading-the-feed-and-the-story = Leyendo el canal y la noticia…
nothing-posted-at-that-cost = No se envió nada. { $reason }
post-this = ¿Enviar esta entrada?
post-for-good = Enviar para siempre
not-yet = Todavía no
post-title-is = Título: «{ $title }»
post-feed-is = Canal: «{ $name }», huella { $fingerprint }
post-story-is =
    Noticia: «{ $story }», { $size }, en { $count ->
        [one] { $count } copia
       *[other] { $count } copias
    }
it-corrects-nothing = No corrige nada.
corrects-unread-title = Corrige la n.º { $number }, cuyo título no se pudo leer
corrects-title = Corrige la n.º { $number }: «{ $title }»
it-changes-the-file = Cambia el archivo.
followers-will-get-in-place = Los seguidores recibirán «{ $story }» en lugar del archivo de la n.º { $number }.
it-keeps-the-file = Mantiene el archivo de la n.º { $replaces }.
a-post-cannot-be-taken = Una entrada no se puede retirar, solo corregir.

## publish.js

choose-a-file-or-folder-to-publish = Elige un archivo o carpeta para publicar
making-a-clean-copy = Creando una copia limpia…
checking-for-location-author = Buscando datos de ubicación, autor y dispositivo…
step-done-of = { $doing }: { $done } de { $total }
step-done = { $doing }: { $done }
loading = Cargando…
this-works-once-the-article = Esto funciona una vez publicado el artículo.
readers-will-get = Los lectores recibirán { $name }.
hide-the-preview = Ocultar la vista previa
preview-the-article = Vista previa del artículo
checking-that-nothing-has-changed = Comprobando que nada ha cambiado…
nothing-was-sent-because-changed = No se envió nada, porque { $changed } cambió después de hacerse el resumen. Aquí tienes uno nuevo.
another-tab-has-made = Otra pestaña ha hecho un resumen, que sustituye a este. No se publicó nada.
its-cost = su costo

## reader.js

connecting = Conectando
connected = Conectado
offline = Sin conexión
network-busy = Red ocupada
per-second = { $size }/s
todays-fast-visits-are-used = Las visitas rápidas de hoy se han agotado, así que los archivos llegarán despacio hasta mañana.
fast-visit-then = Visita rápida: { $rate }/s hasta { $left } más, luego { $next }/s
fast-visit = Visita rápida: { $rate }/s hasta { $left } más

## results.js

it-has-all-the-words = (Tiene todas las palabras, pero no se pudo leer para comprobar la frase.)
it-matches-only-where = (Solo coincide donde sus líneas se unieron por conjetura.)
files-names-were-not-searched = No se buscó en los nombres de archivo: para eso está Buscar nombres.
an-older-version-made = Este índice lo hizo una versión anterior, y puede haber omitido palabras en cualquier archivo.
this-search-does-not-cover =
    Esta búsqueda no cubre { $count ->
        [one] { $count } archivo que no se pudo
       *[other] { $count } archivos que no se pudieron
    } indexar del todo, como escaneos e imágenes.
every-file = Todos los archivos están en el índice.
files-found =
    { $count ->
        [one] { $count } archivo
       *[other] { $count } archivos
    }
files-showing =
    { $total ->
        [one] { $total } archivo
       *[other] { $total } archivos
    }; se muestran { $count }
at-most-files-showing =
    Como máximo { $total ->
        [one] { $total } archivo
       *[other] { $total } archivos
    }; se muestran { $count }
found-and-unchecked = { $found }, y { $count } en que no se pudo comprobar la frase
not-a-match-the-index = No coincide: el índice nombra este archivo, pero no contiene las palabras.

## stop.js

ask-stop-the-client = ¿Detener el cliente?
keep-it-running = Dejarlo en marcha
this-ends-unfinished-transfers-none =
    Esto pone fin a { $count ->
        [one] { $count } transferencia sin terminar
       *[other] { $count } transferencias sin terminar
    }. Ninguna se reanuda sola, porque el cliente no guarda claves ni nombres de archivo.
to-finish-a-save-later = Para terminar una descarga más tarde, pega su clave y guárdala de nuevo. Lo que ha llegado se conserva.
to-finish-a-publish-later = Para terminar una publicación más tarde, elige otra vez el mismo archivo, sin cambios. Lo ya subido no se paga dos veces.
this-breaks-downloads =
    Esto corta { $count ->
        [one] { $count } descarga
       *[other] { $count } descargas
    } del navegador, sin posibilidad de reanudar.
the-keys-of-what = Las claves de lo que publicaste solo siguen en esta página hasta que la cierres.
a-post-that-is-under = Una entrada que se está enviando puede aparecer o no.
the-feeds-that-you-follow = Se olvidan los canales que sigues.
commands-that-are-using = También terminan los comandos que están usando el cliente.
stop-and-lose-them = Detener y perderlos
the-latest-follows-and-stories = No se pudieron guardar los últimos canales y noticias. ¿Detener de todos modos?
client-stopped-by-you = El cliente se ha detenido y ya no gasta datos. Ejecuta `lanternshelf open` para iniciarlo de nuevo.
the-client-is-still-running = El cliente sigue en marcha, porque acaba de terminar una publicación. Copia su clave y vuelve a detenerlo.

## stories.js

stories-that-were-posted-after = Noticias publicadas después de que siguieras su canal y que no has visto.
this-page-has-no-record = Esta página no tiene registro de visitas anteriores. Aquí solo muestra lo publicado desde que seguiste el canal esta vez.
the-feeds-that-you-keep = Los canales que conservas están bloqueados, así que sus noticias no aparecen aquí.
older-stories = Noticias anteriores ({ $count })
new-stories = Noticias nuevas
stories-found =
    { $count ->
        [one] { $count } noticia encontrada
       *[other] { $count } noticias encontradas
    }
no-title-has-all = Ningún título tiene todas estas palabras.
looking-for-the-newest-stories = Buscando las noticias más recientes…
no-stories-yet-choose = Aún no hay noticias. Elige un canal para ver por qué.
new-stories-cannot-be-looked = No se pueden buscar noticias nuevas hasta que el cliente esté conectado.
none-has-come-but-some = No ha llegado ninguna, pero pueden faltar algunas.
nothing-new = Nada nuevo.
none-is-known = No consta ninguna nueva. Busca en Todas las noticias las que no hayas visto.
its-stories-leave-this-page = Sus noticias desaparecen de esta página. Para volver a seguirlo necesitarás su dirección.
unfollow-this-feed = ¿Dejar de seguir este canal?
keep-following = Continuar siguiéndolo
this-feeds-address = La dirección de este canal
whoever-has-the-address = Quien tenga la dirección puede seguir este canal.

## story-row.js

opening-title = la apertura de { $title }
how-much-has-arrived-of = Cuánto ha llegado de { $title }
this-story-is-not-kept = Esta noticia no está conservada, y el cliente se inició sin conexión.
looking-for-copy-of = Buscando la copia { $number } de { $count }…
looking-for-it = Buscándola…
waiting-for-the-network = Esperando a la red…
story-is-new = Nueva
story-is-read = Leída
kept = Conservada
check-the-fingerprint = Otro canal que sigues tiene un nombre parecido a este. Comprueba la huella.
open-title = Abrir { $title }
corrects-number = Corrige la n.º { $number }
title-corrected = Título corregido
title-corrected-more-than-once = Título corregido más de una vez
corrected = Corregida
corrected-more-than-once = Corregida más de una vez
ready = Lista
not-here-it-needs = No está aquí: necesita la red
could-not-be-fetched = No se ha podido traer hasta ahora
fetched-when-you-open-it = Se trae al abrirla
arriving = Llegando: { $share }
on-its-way = En camino

## story.js

corrected-by-no = Corregida por la n.º { $number }:
open-the-correction = Abrir la corrección
was-same-file = La n.º { $number } era el mismo archivo, con el título «{ $title }».
it-replaces-no = Sustituye a la n.º { $number }, «{ $title }».
open-that-version = Abrir esa versión
the-feeds-owner-does = El dueño del canal no respalda esta entrada. Puede que la haya enviado un ladrón.
the-feed-has-shown-two = El canal ha mostrado dos entradas distintas con este número. Puede que le hayan robado su secreto.

## tables.js

it-has-no-sheets = No tiene hojas.
sheet-number = Hoja { $number }
sheet-is-hidden = (oculta)
sheets = Hojas
this-sheet-is-empty = Esta hoja está vacía.
the-table = La tabla
rows-from-to = Filas { $first } a { $last } de { $count }
rows =
    { $count ->
        [one] { $count } fila
       *[other] { $count } filas
    }
previous-rows = Filas anteriores
next-rows = Filas siguientes

## unfinished.js

keys-not-copied =
    { $count ->
        [one] { $count } publicación terminada tiene una clave que no se copió
       *[other] { $count } publicaciones terminadas tienen claves que no se copiaron
    } mientras el cliente estaba en marcha.
a-publish-or-post-was = Una publicación o una entrada quedó sin terminar.
the-latest-progress-was-at = El último avance fue el { $date }.
forget-all-unfinished-publishing = ¿Olvidar todas las publicaciones sin terminar?
forget-keys-and-unfinished =
    ¿Olvidar { $count ->
        [one] { $count } clave
       *[other] { $count } claves
    } y todas las publicaciones sin terminar?
forget-keys =
    ¿Olvidar { $count ->
        [one] { $count } clave
       *[other] { $count } claves
    }?
this-destroys-the-way =
    Esto destruye la forma de recuperar { $count ->
        [one] { $count } clave
       *[other] { $count } claves
    }. Sin una copia de una clave, nadie puede obtener su archivo. Para volver a ver una clave, publica el mismo archivo sin cambios, lo que no cuesta nada.
its-key-goes-too = Si una publicación que figura como sin terminar acababa de terminar, o es de un Lanternshelf anterior, su clave también se pierde.
whatever-allowance-was-used = La cuota ya usada se pierde, y volver a publicar lo mismo se paga completo.
unfinished-about = { $size } del { $date } en { $folder }
remove-this-unfinished-save = ¿Eliminar esta descarga sin terminar?
remove-it = Eliminarla
remove = Eliminar

## view.js

play = Reproducir
view = Ver
read = Leer

## viewer.js

this-file-does-not-end = Este archivo no termina como una imagen, así que puede estar incompleta.
to-name = a { $name }
fetch-failed-try-again = La descarga falló a medio camino. Inténtalo de nuevo.
hide = Ocultar
show-the-source = Mostrar el código fuente
the-picture = La imagen

## zoom.js

zoom-out = Reducir
zoom-in = Ampliar
zoom = Zoom
full-size = Tamaño completo
fit = Ajustar

## film/outlook.js

film-will-stop = Se reproduce más rápido de lo que puede llegar, así que se detendrá de vez en cuando. Para reproducirlo sin cortes, guárdalo, lo que tarda aproximadamente { $time }.
film-needs-pause = Se reproduce más rápido de lo que llega. Ponlo en pausa aproximadamente { $time } y luego seguirá hasta el final sin cortes.

## site/holding.js

file-was-set-aside = Un archivo que pediste antes no se ha abierto, porque pasaste a otro.
open-it = Abrirlo
file-waits-at-the-top = Un archivo que pediste antes espera al principio de la página.

## site/keeper.js

cannot-store-now = Este navegador no puede almacenar nada ahora. Libera espacio, o prueba fuera de una pestaña privada.
a-page-on-plain-http = Una página en HTTP sin cifrar no puede conservar nada con una frase de contraseña.
the-client-was-restarted-meanwhile = El cliente se reinició entretanto. Inténtalo de nuevo.
too-many-saves-are-kept = Se conservan demasiadas descargas.

## site/keeping.js

keep-follows-and-unfinished-saves = Conservar canales y descargas sin terminar con una frase de contraseña
unlock-your-follows-and-unfinished = Desbloquear tus canales y descargas sin terminar
vault-is-kept = Tus canales y descargas sin terminar se conservan
vault-is-made = Tus canales y descargas sin terminar ya se conservan.
vault-is-unlocked = Tus canales y descargas sin terminar están desbloqueados.
what-is-on-this-page = Las descargas conservadas terminan y se elimina lo que ha llegado de ellas. Los canales de esta página siguen aquí hasta que la cierres. Lo que siga bloqueado se pierde para siempre.
delete-the-kept-follows-and-saves = ¿Eliminar los canales y descargas conservados?

## site/main.js

this-reader-does-not-run = Este lector no funciona dentro de otra página. Ábrelo en su propia pestaña.
loading-the-reader = Cargando el lector…
unfinished-saves-are-lost = Las descargas sin terminar se pierden.
tab-stopped-by-you = El cliente se ha detenido y ya no gasta datos. Vuelve a cargar la página para continuar.
this-stops-the-client = Esto detiene el cliente en todas las pestañas. Tu próxima visita tendrá guardianes nuevos, y no tendrá puentes, canales ni descargas sin terminar. No borra el historial ni las descargas del navegador.
erase-what-this-page = ¿Borrar lo que esta página ha almacenado?
erase-it = Borrarlo
the-reader-did-not-load = El lector no se cargó. { $reason } Revisa tu conexión y vuelve a cargar la página.

## site/save-list.js

error-finished-first = Terminó antes de que se pudiera cancelar.

## site/saves.js

no-room-for-file = El navegador no tiene espacio para este archivo. Libera espacio, o prueba fuera de una pestaña privada.

## site/settings.js

connect-without-your-passphrase = ¿Conectar sin tu frase de contraseña?
enter-it = Escribirla
it-keeps-your-guards = Con ella se conservan tus guardianes y tus puentes. Sin ella, quien vigila tu conexión verá que te conectas a los servidores públicos de Lanternshelf.
this-browser-has-no-bridges = Este navegador no tiene puentes con esa frase de contraseña. Si no pegas puentes, quien vigila tu conexión verá que te conectas a los servidores públicos de Lanternshelf.
cost-of-a-choice = Gasta hasta { $visit } en los primeros diez minutos, más { $hourly } por hora.
a-photo-takes-about = Una foto tarda aprox. { $time }.
as-last-time-the-lane = Como la última vez: el carril { $lane }
hourly-cost = { $hourly } por hora.
hourly-and-visit-cost = { $hourly } por hora, más hasta { $visit } en diez minutos.
ask-connect-anew = ¿Volver a conectar?
connect-anew = Volver a conectar
erased = Se ha borrado lo que esta página había almacenado. Para eliminar sus rastros del disco, borra también los datos de este sitio en los ajustes del navegador. Vuelve a cargar la página para continuar.
erasing-refused = El navegador se negó a borrarlo. Cierra las demás pestañas de esta página y borra los datos de este sitio en los ajustes del navegador. Vuelve a cargar la página para continuar.
erased-in-another-tab = Lo que esta página había almacenado se borró en otra pestaña, así que esta se ha detenido. Vuelve a cargar la página para continuar.
bridges-set-in-another-tab = Configuraste puentes en otra pestaña, así que esta se ha detenido, y también sus descargas. Vuelve a cargar la página para continuar.

## site/transport.js

tab-crashed = El cliente se ha detenido por un fallo en { $place }. Vuelve a cargar la página.
too-large-to-play = Este navegador no puede reproducir este archivo mientras llega, y es demasiado grande para traerlo antes. Guárdalo y ábrelo en un reproductor.
article = Artículo

## js/launch.js

the-browser-has-too-little = El navegador tiene muy poca memoria. Cierra otras pestañas e inténtalo de nuevo.

## marks.js

mark-picture = imagen
mark-background-picture = imagen de fondo
mark-picture-or-object = imagen u objeto
mark-video = video
mark-sound = sonido
mark-recording = grabación
mark-object = objeto
mark-shape = forma
mark-shapes-on-some-slides = formas en algunas diapositivas
mark-drawing = dibujo
mark-diagram = diagrama
mark-control = control
mark-unknown-element = elemento desconocido
mark-link = enlace
mark-merged-with = combinada con
mark-merged-above = combinada con la celda de arriba
mark-merged-before = combinada con la celda anterior
mark-unknown-symbol = símbolo desconocido
mark-unknown-number = número desconocido
mark-hidden-row = fila oculta
mark-hidden-column = columna oculta
mark-hidden-by-its-format = oculto por su formato
mark-deleted = eliminado
mark-inserted = insertado
mark-hidden = oculto
mark-struck-out = tachado
mark-hidden-by-its-colour = oculto por su color
mark-in-white = en blanco
mark-not-filled-in = sin rellenar
mark-lines-joined-by-a-guess = líneas unidas por conjetura
mark-footnote = nota al pie
mark-endnote = nota final
mark-note = nota
mark-marked-note = nota con signo
mark-speakers-note = nota del orador
mark-comment = comentario
mark-text-box = cuadro de texto
mark-header = encabezado
mark-footer = pie de página
mark-header-or-footer = encabezado o pie
mark-reading = lectura
mark-copy = copia
mark-inner-file = archivo interno
mark-slide = diapositiva
mark-chart-not-shown = gráfico, no se muestra
mark-object-not-shown = objeto, no se muestra
mark-numbers-not-shown = algunos números de listas, no se muestran
mark-another-version = Otra versión de este correo
mark-outside-the-parts = Fuera de las partes del correo
header-from = De
header-sender = Remitente
header-reply-to = Responder a
header-to = Para
header-cc = Cc
header-bcc = Cco
header-date = Fecha
header-subject = Asunto
header-keywords = Palabras clave
header-comments = Notas
header-starts = Empieza
header-resent = { $header } (reenvío)
label-text-box = Cuadro de texto
label-header-or-footer = Encabezado o pie
label-attached = Adjunto, solo en el archivo guardado
label-comment-on = Comentario sobre { $cell }
label-at = En { $cell }

## review-words.js

doing-listing = Listando
doing-reading = Leyendo
doing-comparing = Comparando
doing-looking-for-secrets = Buscando secretos
doing-looking-for-old-keys = Buscando claves antiguas
doing-indexing = Indexando
doing-sorting-the-index = Ordenando el índice
doing-pricing = Calculando el costo
doing-checking = Comprobando
skipped-excluded = excluido
skipped-hidden = oculto
skipped-symbolic-link = enlace simbólico
skipped-device = tubería, socket o dispositivo
skipped-home = carpeta de inicio de un cliente, con sus secretos

## reading/src/refusal.rs

error-key-does-not-open = La clave está dañada: no abre los datos a los que apunta. Pide la clave otra vez.
error-file-newer = Este archivo necesita un Lanternshelf más reciente. Actualiza el programa.
error-file-malformed = El archivo no coincide con sus propias sumas de comprobación. Pide a quien lo publicó que lo publique de nuevo.
error-offline = Sin conexión: ningún servidor ha respondido en 60 s. Revisa tu conexión e inténtalo de nuevo.
error-busy = La red está ocupada: no ha enviado nada útil en 60 s. Inténtalo más tarde.
error-not-found = El archivo no se encuentra en esta red. Comprueba que se publicó aquí, o inténtalo más tarde.
error-unreachable = La red no responde: se alcanzaron muy pocos servidores del archivo. Inténtalo más tarde.
error-key-is-for-a-file = Esta clave es de un archivo, no de una carpeta.
error-no-such-folder = La carpeta no tiene esa subcarpeta. Mira su lista de archivos.
error-no-base = Solo una carpeta publicada con la versión 0.6 o posterior puede ser la base de una edición. Publica esta sin base.
error-no-key = No se encontró ninguna clave: una clave empieza por «shelf1». Pega la clave entera.
error-key-damaged = La clave está dañada: un carácter es incorrecto, falta o sobra. Copia la clave otra vez y pégala sola.
error-key-newer = La clave se creó con un Lanternshelf más reciente. Actualiza el programa.
error-several-keys = El texto contiene más de una clave. Pégalas de una en una.
error-link-damaged = La ruta que sigue a la clave está dañada o incompleta. Copia el enlace otra vez, hasta su «)».
error-several-links = El texto contiene enlaces a varios archivos. Pega una sola clave o enlace cada vez.
error-no-address = No se encontró ninguna dirección: la de un canal empieza por «shelffeed1». Pégala entera.
error-address-damaged = La dirección está dañada: un carácter es incorrecto, falta o sobra. Cópiala otra vez.
error-address-newer = La dirección se creó con un Lanternshelf más reciente. Actualiza el programa.
error-several-addresses = El texto contiene más de una dirección. Pégalas de una en una.
error-too-many-follows = Un cliente puede seguir 256 canales. Deja de seguir uno primero.
error-no-bridge-line = No se puede usar este texto: no tiene ninguna línea de puente. Estas empiezan por «lanternshelf-bridge-1:».
error-too-many-bridges = No se puede usar este texto: tiene más de 64 líneas de puente. Con tres basta.
error-bridges-lead-nowhere = Ninguno de estos puentes lleva a un guardián de tu archivo de red. Consigue otros puentes, o un archivo de red más reciente.
error-no-faster = El carril de este cliente es al menos tan rápido como field.
error-not-connected = El cliente no está conectado. Inténtalo de nuevo cuando lo esté.
error-hold-has-begun = El carril más rápido ya ha empezado, y terminarlo antes mostraría cuándo acabaste. Para terminarlo de todos modos, detén el cliente.
error-not-a-file = Eso es una carpeta, no un archivo.
error-not-a-folder = Eso es un archivo, no una carpeta ni un zip.
error-no-zip = Esto no es un zip, o le falta el final.
error-zip-cut = El zip está incompleto o unido a otro: tiene archivos que su final no enumera. Guárdalo entero.
error-zip-damaged = El zip está dañado o incompleto, o es una parte de un zip dividido.
error-zip-overlaps = Zip rechazado: sus archivos se solapan, como los de una bomba zip.
error-zip-too-large = El zip tiene más de 500 000 entradas o más de 64 MiB de nombres. Guárdalo entero.
error-zip-too-deep = Esto está dentro de más de 4 zips. Guarda entero el más interno.
error-no-index = Esta publicación no tiene índice de búsqueda. Solo lo tienen las carpetas publicadas con la versión 0.6 o posterior.
error-too-many-unchecked = Más de 1000 archivos no se pudieron leer para comprobar esta frase. Busca sus palabras.
error-query-empty = Escribe una palabra o un número. No se buscan signos ni puntuación.
error-query-too-long = Una búsqueda puede tener como máximo 64 palabras y 1000 bytes.
error-query-wildcard = No se admiten *, ? ni ~, porque solo se encuentran palabras enteras. Escribe cada forma, por ejemplo: Orlov OR Orlova.
error-query-exclusion = NOT y el signo menos no pueden excluir palabras de una búsqueda. Para buscarlos tal cual, usa comillas.
error-query-nearness = No se admite buscar palabras cercanas entre sí. Escribe solo las palabras, o una frase entre comillas.
error-query-brackets = No se admiten paréntesis. OR une las palabras o frases que tiene al lado, por ejemplo: soborno Orlov OR Berg.
error-index-malformed = El índice de búsqueda se publicó dañado.
error-index-newer = El índice de búsqueda necesita un Lanternshelf más reciente.
error-words-too-common = Estas palabras están en demasiados archivos para buscarlas juntas. Quita algunas.
error-unknown-kind = Este tipo de archivo no se puede mostrar aquí. Guárdalo y ábrelo sin conexión.
error-document-damaged = No se puede mostrar: está dañado, necesita contraseña o no es lo que indica su nombre.
error-document-too-much = No se puede mostrar: es demasiado grande o complejo. Guárdalo y ábrelo sin conexión.
error-no-such-attachment = El correo no tiene ese adjunto.
error-no-document-worker = No se pueden mostrar documentos de forma segura en esta computadora. Reinicia el cliente.
error-article-too-long = Es demasiado largo para mostrarlo como artículo: el límite es de 4 MB.
error-article-too-deep = No se puede mostrar como artículo: tiene más de 100 niveles anidados.
error-article-parts = No se puede mostrar como artículo: tiene más de 200 000 partes.
error-article-links = No se puede mostrar como artículo: tiene más de 5000 enlaces e imágenes.
error-article-cells = No se puede mostrar como artículo: sus tablas abarcan más de un millón de celdas.
error-article-too-complex = Es demasiado complejo para mostrarlo como artículo.
error-no-article-worker = No se pueden mostrar artículos de forma segura en esta computadora. Reinicia el cliente.
error-pdf-damaged = No se puede mostrar aquí: está dañado o no es un PDF.
error-pdf-locked = Este PDF necesita contraseña. Guárdalo y ábrelo sin conexión en otro programa.
error-no-such-page = El PDF no tiene esa página.
error-page-too-much = Esta página es demasiado grande o compleja para mostrarla aquí. Prueba otra página, o guarda el archivo.
error-pdf-not-arrived = Esta parte del PDF aún no ha llegado.
error-no-pdf-worker = No se pueden mostrar PDF de forma segura en esta computadora. Reinicia el cliente, o guarda el archivo.
error-bridge-damaged = No se puede usar este texto: su línea de puente número { $number } está incompleta o alterada. Cópiala otra vez.
error-bridge-version = No se puede usar este texto: su línea de puente número { $number } es para otra versión de Lanternshelf.
error-no-such-path = La publicación no tiene ningún archivo o carpeta «{ $name }».
error-too-large-to-read = «{ $name }» debe leerse entero y ocupa más de 128 MiB. Guárdalo y ábrelo en otro programa.
error-zip-encrypted = «{ $name }» necesita contraseña. Guarda el zip entero y ábrelo en otro programa.
error-zip-mismatch = «{ $name }» está dañado: no coincide con la suma de comprobación o el tamaño que indica el zip.
error-folder-newer = La carpeta se creó con un Lanternshelf más reciente.
error-folder-malformed = La lista de archivos de la carpeta está mal formada.
error-folder-false-count = En la lista de archivos de la carpeta no cuadran las cantidades o los tamaños.
error-folder-bad-name = Un nombre de la carpeta está vacío, supera 255 bytes o podría llevar fuera de ella.
error-folder-collision = Dos nombres de la carpeta coinciden o están desordenados.
error-folder-long-path = Una ruta de la carpeta supera 2048 bytes.
error-folder-too-large = La carpeta tiene más de 10 000 000 de elementos o más de 512 MiB de nombres.
error-bad-folder = Esta carpeta no se puede guardar ni listar; avisa a quien la publicó: { $reason }
error-output = No se puede guardar el archivo: { $reason }.
error-zip-false-count = Zip rechazado: dice tener { $said } elementos, pero tiene { $found }.
error-zip-bad-name = Zip rechazado: el nombre «{ $name }» está vacío, es demasiado largo o lleva fuera de él.
error-zip-duplicate = Zip rechazado: tiene dos elementos llamados «{ $name }».
error-zip-bomb = Rechazado como bomba zip: { $packed } bytes se descomprimirían en { $size }.
error-zip-method = «{ $name }» está comprimido con el método { $method }, que aquí no se puede descomprimir. Guarda el zip entero y ábrelo en otro programa.
error-inexact-attachment = Este adjunto no se puede extraer con exactitud: { $reason } Guarda el correo entero.
error-inexact-message = Esto no se puede extraer con exactitud: { $reason } Guarda el buzón entero.
error-mail-cut = el correo se corta dentro de él.
error-mail-encoding = su codificación está dañada.
error-mail-unknown-encoding = su codificación es de un tipo desconocido.
error-mail-headers = sus cabeceras están dañadas.
error-mail-piece = el correo solo tiene un trozo, o una nota de dónde está.
error-mailbox-bounds = no es seguro dónde empieza y termina el mensaje.
error-mailbox-quoting = no es seguro si el buzón ha añadido un «>» antes de «From».

## reading/src

error-not-understood = El cliente no entendió la petición. Vuelve a abrir la página.
error-too-large-in-zip = Aquí no se puede sacar de su zip un archivo de más de 128 MiB. Guarda el zip entero.
error-no-such-file = La carpeta no tiene ese archivo.
error-item-closed = Esto se cerró. Pega su clave otra vez.
error-too-many-keys = Son más de 1000 claves. Pega menos.
error-no-article = Eso no es un artículo.
error-no-article-file = Eso no es una imagen ni una hoja de estilo que un artículo pueda usar.
error-none-followed = No se siguió ninguno. Dirección { $place } de { $count }: { $reason }
error-shorter-than-listed = La publicación es más corta de lo que dice su lista de archivos.
error-summary-outdated = Este resumen es antiguo. Elige el archivo otra vez.
warning-renamed = { $name } como { $saved }
warning-more-renamed = y { $count } más

## web/src

error-link-used = Este enlace ya se usó o es demasiado antiguo. Ejecuta `lanternshelf open` para obtener otro.
error-one-more-key = No se olvidó nada, porque ahora se perdería una clave más.
error-cannot-open = No se puede abrir { $path }: { $reason }.
error-choose-a-folder = Eso no es una carpeta. Elige otra.
error-key-can-be-made = Esta computadora aún puede volver a generar esa clave, porque sus notas de la publicación están en uso o no se pueden eliminar. Inténtalo más tarde.
error-transfers-full = La lista de transferencias está llena. Quita algunas.
error-name-is-taken = Demasiados archivos tienen este nombre. Guarda en otra carpeta.
error-transfer-gone = Esta transferencia ya no está en la lista.
error-overtaken = Esto se ha publicado u olvidado desde que se detuvo, así que continuar supondría pagarlo todo otra vez. Revísalo de nuevo si es lo que quieres.
error-kept-short-passphrase = Una frase de contraseña necesita 8 caracteres o más. Usa varias palabras.
error-kept-wrong-passphrase = La frase de contraseña es incorrecta, o el archivo de canales conservados está dañado.
error-kept-locked = Los canales conservados están bloqueados. Escribe primero su frase de contraseña.

## src/failure.rs

error-network-file = Esta copia del lector tiene un archivo de red dañado: { $reason }.
error-no-web-address = Ningún guardián de esta red tiene dirección web. Usa un puente, o el programa instalado.
error-foreign-bridges = Ninguno de estos puentes lleva a un guardián de esta red.
error-no-bridges = No se conserva ningún puente.
error-short-passphrase = La frase de contraseña necesita al menos { $count } caracteres.
error-wrong-passphrase = Esa no es la frase de contraseña con la que se conservan los guardianes de este navegador.
error-storage-damaged = Lo que este navegador conservaba está dañado. Borra los datos de esta página para obtener guardianes nuevos.
error-no-storage = Este navegador no puede almacenar nada ahora. Continúa sin frase de contraseña y pega tus puentes, si tienes.

## client/src/status

warning-small-network =
    Esta red de { $count ->
        [one] { $count } servidor
       *[other] { $count } servidores
    } es demasiado pequeña o privada para esconderse en ella. No confíes en ella para tu anonimato.
warning-few-in-network = Muy poca gente usa esta red para ocultar una petición al inicio: alguien que vigile tu línea y tenga un servidor podría relacionarla con tu inicio. Espera unos minutos antes de abrir algo delicado.
warning-few-on-paths = Muy poca gente comparte tus rutas para ocultar una petición al inicio: alguien que vigile tu línea y tenga un servidor podría relacionarla con tu inicio. Espera unos minutos antes de abrir algo delicado.
warning-few-bridges = Pocos puentes: los tuyos llevan a menos de tres guardianes, así que un solo bloqueo o fallo puede dejarte sin conexión. Consigue más, de otros voluntarios.
warning-clock = Reloj incorrecto: la fecha de este dispositivo no coincide con la de los custodios. Ajusta la fecha y la hora; si son correctas, tu lista de servidores es antigua, así que consigue un archivo de red nuevo.
warning-no-bbr = Aquí no se permite TCP BBR, así que los enlaces rápidos pueden fallar en rutas que pierden paquetes. En Linux, configura net.ipv4.tcp_congestion_control=bbr con sysctl.
warning-stale-pass = La red no acepta este pase. Pide el vigente a un custodio.
warning-nothing-has-come = No ha llegado nada en 60 s. { $reason }
warning-both =
    { $first }
    { $second }
warning-started-offline = Sin conexión: el cliente se inició sin red, así que solo se pueden leer las noticias conservadas. Para conectarte, detenlo e inícialo de nuevo.
warning-no-room-for-field = Los servidores o tu conexión no tienen capacidad para el carril field, así que por ahora las transferencias van más lentas. El cliente lo reintentará en menos de diez minutos.
warning-no-room-for-lane = Red ocupada: los servidores no tienen sitio para este carril, y los carriles rápidos ceden el paso a los lectores. Inténtalo más tarde, o usa un carril más lento.
warning-no-room = Red ocupada: los servidores no tienen sitio para más clientes. Inténtalo más tarde.
warning-lowered = A los servidores les falta capacidad, así que por ahora este cliente va a menor velocidad. Volverá solo a la suya.
warning-no-path = Sin conexión: tu conexión funciona y un guardián responde, pero ningún servidor detrás de él lo hace. Inténtalo más tarde; si persiste, avisa a un custodio.
warning-tab-unanswered = Sin conexión: ningún servidor de la red responde. Si otros sitios web funcionan, puede que Lanternshelf esté bloqueado aquí: usa puentes. Si no, inténtalo más tarde, o consigue una copia más reciente de esta página.
warning-guards-gone = Sin conexión: los guardianes de tu archivo de red han desaparecido o cambiado, o algo rechaza las conexiones con ellos. Inténtalo más tarde, o consigue un archivo de red más reciente. Los puentes, un proxy o una carpeta de inicio nueva también dan otros guardianes a este cliente.
warning-other-version = Sin conexión: los servidores de la red usan otra versión de Lanternshelf, con la que esta no puede comunicarse. Inténtalo más tarde si los están actualizando, o consigue su versión.
warning-obstructed = Sin conexión: { $obstacles }
warning-no-bridge-answers = Sin conexión: ningún puente responde. Si tu conexión funciona, puede que estén bloqueados aquí, así que consigue otros.
warning-proxy-unanswered = Sin conexión: ningún guardián responde a través del proxy. Comprueba que el proxy funciona; si es así, consigue un archivo de red más reciente.
warning-no-guard-answers = Sin conexión: ningún guardián responde. Si tu conexión funciona, puede que la red esté bloqueada aquí (usa puentes, o un proxy como Tor) o que tu archivo de red sea demasiado antiguo. Si todos los guardianes de este cliente están caídos, los puentes, un proxy o una carpeta de inicio nueva le dan otros.
warning-slow-line = Conexión demasiado lenta: el carril { $lane } necesita { $needs } todo el tiempo, y esta conexión da menos, así que las transferencias se atascan o fallan. { $step }
warning-lane-needs = { $down } de bajada y { $up } de subida
warning-lane-offer = el carril { $lane }, que necesita { $needs }
warning-two-slower-lanes = Detén el cliente e inícialo en { $first }, o en { $second }, o usa una conexión más rápida.
warning-slower-lane = Detén el cliente e inícialo en { $offer }, o usa una conexión más rápida.
warning-no-slower-lane = Ningún carril necesita menos, así que usa una conexión más rápida.

## net/src/obstacle.rs

warning-website-unreachable = No se puede llegar al sitio web de un guardián.
warning-website-misleads = El sitio web de un guardián responde, pero no lleva a su guardián.
warning-no-https = Un guardián o un puente no tiene dirección HTTPS pública.
warning-bridge-unreachable = No se puede llegar al puente de { $site }.
warning-bridge-fails = No se puede llegar al puente de { $site }: { $reason }.
warning-bridge-silent = El puente de { $site } no responde.
warning-bridge-misleads = El puente de { $site } responde, pero no lleva a su guardián.
warning-no-ipv4 = Este equipo no tiene ruta a direcciones IPv4, ni directa ni por NAT64.

## web/src/notices/saving.rs

error-save-exists = { $path } ya existe. Muévelo, o guarda con otro nombre.
error-save-bad-name = Este disco no admite el nombre { $path }. Guárdalo con otro.
error-save-no-such-entry = La carpeta no tiene ese archivo o subcarpeta. Mira su lista de archivos.
error-save-deleted = Lo que había llegado de { $path } se borró o se movió. Descárgalo de nuevo.
error-save-in-use = Esto ya se está descargando en el mismo lugar. Espera a que termine, o detenlo.
error-save-too-large = No se puede guardar { $path }: este disco no admite archivos tan grandes. Guárdalo en otro disco.
error-save-silent-disk = No se puede guardar { $path }: su disco no responde. Vuelve a conectarlo, o guarda en otro disco.
error-save-disk-full = Disco lleno: no se puede guardar { $path }: { $reason }. Libera espacio, o guárdalo en otro disco.
error-save-disk = No se puede guardar { $path }: { $reason }. Guárdalo en una carpeta donde puedas escribir.
error-folder-unsaved = Esta carpeta no se puede guardar; avisa a quien la publicó: { $reason }
error-zip-part-unsaved = Esta parte del zip no se puede guardar como carpeta: { $reason } Guarda sus archivos uno a uno.
error-kept-garbled-passphrase = Algunas letras de la frase de contraseña se perdieron por el camino. Escríbela, o dala en UTF-8.
error-kept-newer = Los canales los conservó un Lanternshelf más reciente. Actualiza el programa.
error-kept-too-large = Las noticias conservadas pueden ocupar 1 GiB como máximo.
error-kept-follows-file = No se puede usar el archivo de canales conservados: { $reason }.
error-kept-stories-file = No se puede usar kept-stories, el archivo de noticias conservadas: { $reason }.
error-kept-unsaved = Esto solo dura hasta que el cliente se detenga, salvo que un guardado posterior funcione: { $reason }.

## client/src/wallet

pass-nothing-drawn = no se ha retirado nada para este periodo
pass-left = quedan { $left } de { $total } hasta el { $date }
pass-left-at-most = quedan como mucho { $left } de { $total } hasta el { $date }
pass-coming = { $left }, y { $amount } de eso aún se está retirando
pass-held = { $left }. Otros { $amount } están reservados para publicaciones sin terminar
pass-cost = Costo: { $due } de la cuota.
pass-cost-leaves = Costo: { $due } de la cuota, y quedarán { $left }.
pass-cost-paid = { $cost } Un intento anterior pagó los otros { $paid }.
pass-cannot-pay = No se puede pagar: { $reason }
pass-take-care = Cuidado: { $reason }
pass-clock-hours-ahead = El reloj de este equipo va { $count } horas por delante del de los custodios. Ajusta su fecha y hora.
pass-clock-days-ahead = El reloj de este equipo va { $count } días por delante del de los custodios. Ajusta su fecha y hora.
pass-some-stands-out = { $amount } de la cuota llamarían la atención: falta la firma de un custodio. Un servidor podría notar que todo lo que se paga así tiene un mismo autor. El cliente vuelve a pedirla en diez minutos como mucho; si esto persiste, avisa a un custodio.
pass-spending-stands-out = { $amount } de lo que se gastaría llamarían la atención: falta la firma de un custodio. Un servidor podría notar que todo lo que se paga así tiene un mismo autor. El cliente vuelve a pedirla en diez minutos como mucho; si esto persiste, avisa a un custodio.
pass-stands-out = La cuota que hace falta llamaría la atención: falta la firma de un custodio. Un servidor podría notar que todo lo que se paga así tiene un mismo autor. El cliente vuelve a pedirla en diez minutos como mucho; si esto persiste, avisa a un custodio. Inténtalo entonces. Para gastarla de todos modos, empieza de nuevo y acepta la advertencia, o añade --stand-out.
pass-needed-by-others = Otras publicaciones en curso necesitan el resto de la cuota.
pass-still-drawing = La cuota del pase aún se está retirando, o la necesitan otras publicaciones. Deja el cliente en marcha e inténtalo más tarde.
pass-wait-or-ask = Espera a que se renueve, o pide a un custodio que la aumente y luego actualízala. El identificador del pase es { $id }.
pass-too-little = Al pase le quedan { $left } de su cuota, y esto necesita { $cost }. { $reason }
pass-too-little-unheld = Al pase le quedan { $left } de su cuota, y esto necesita { $cost }. Otros { $held } se fueron en publicaciones que no terminaron. { $reason }
pass-rest-not-granted = Muy pocos de los custodios actuales han aceptado este pase para firmar otros { $amount } de su cuota. Pregunta a un custodio.
pass-not-granted = Los custodios no dan cuota a este pase: está suspendido, o muy pocos lo han aceptado. Pregunta a un custodio.
pass-rest-unanswered = Han respondido muy pocos custodios para retirar otros { $amount } de la cuota del pase. Deja el cliente en marcha: lo reintenta en diez minutos como mucho.
pass-unanswered = Han respondido muy pocos custodios para retirar la cuota del pase. Deja el cliente en marcha: lo reintenta en diez minutos como mucho.
pass-wrong-date = La fecha de este equipo va muy por delante de las listas de los custodios, así que no se puede retirar la cuota. Ajusta la fecha; si es correcta, responden muy pocos custodios.
pass-unsaved = La cuota no se puede guardar en la carpeta de inicio del cliente, así que no se retira ni se gasta. Libera espacio en su disco y comprueba que se puede escribir.
pass-spent-by-a-copy = Una copia de esta carpeta de inicio ha gastado al menos { $amount } de su cuota, como ocurre al restaurar un respaldo. Si no se restauró, avisa a un custodio.
pass-drawn-elsewhere = Otra carpeta de inicio con el mismo pase retiró { $amount } de su cuota. Si no fuiste tú, avisa a un custodio; si fuiste tú, pide un pase para cada una.
pass-tokens-refused = Los servidores siguen rechazando las fichas del pase, así que la fecha de este equipo o su lista de custodios pueden estar desfasadas. Revisa la fecha, deja el cliente en marcha e inténtalo más tarde.
pass-tokens-unchecked = Ningún servidor ha dicho si las fichas del pase siguen valiendo, así que no se gastaron más. Revisa tu conexión e inténtalo más tarde.
pass-tokens-unsaved = No se pueden guardar las fichas del pase en la carpeta de inicio del cliente, así que libera espacio allí: { $reason }.

## web/src/notices/publishing.rs

error-ask-for-a-pass = Para publicar hace falta un pase. Pídelo a un custodio.
error-bad-base = No se puede usar la edición anterior: { $reason }
error-neither-file-nor-folder = Eso no es un archivo ni una carpeta. Elige otro.
error-publish-no-pass = Para publicar hace falta un pase. Inicia el cliente con --pass FILE.
error-publish-pass-refused = La red rechazó el pase: está retirado o es desconocido. Pide uno nuevo a un custodio.
error-publish-no-witnesses = Responden muy pocos servidores para comprobar las fichas del pase. Inténtalo más tarde.
error-publish-network-full = La red está llena: sus servidores no tienen sitio para esto. Avisa a un custodio. Lo que se subió ya está pagado, y solo cuenta si vuelves a publicar el mismo archivo.
error-publish-room-taken = La red está ocupada: está casi llena, y otras publicaciones han tomado el sitio que queda. Inténtalo en un minuto: lo que ya se subió del archivo no se paga otra vez.
error-publish-reclaimed = Parte de lo subido se ha perdido, porque a la red le falta sitio o acaba de perder muchos servidores. Publícalo de nuevo.
error-publish-busy = La red está ocupada: no ha aceptado nada en 60 s. Inténtalo más tarde.
error-publish-unreachable = La red no responde: se alcanzaron muy pocos de sus servidores. Inténtalo más tarde.
error-publish-unseeded = La red no ofreció datos guardados con los que mezclar el archivo. Pide a un custodio que la siembre.
error-publish-one-courier = Solo funciona uno de los mensajeros de la red, y hacen falta dos para publicar sin quedar marcado. Avisa a un custodio, o inténtalo más tarde.
error-publish-few-receipts = Muy pocos servidores dieron recibo, así que el archivo no está guardado. Inténtalo más tarde: lo que ya se subió del archivo no se paga otra vez.
error-publish-old-servers = Los servidores de la red usan una versión anterior, que no puede comprobar que el archivo está guardado. Pide a un custodio que los actualice: lo que ya se subió del archivo no se paga otra vez.
error-under-way = Esto ya se está publicando. Espera a que termine, o cancélalo.
error-publish-cost-rose = No se publicó nada, porque su costo ha subido: entretanto se terminó u olvidó un intento anterior. Publícalo de nuevo para ver otro resumen.
error-publish-other-content = Un intento anterior envió otro contenido, que este no puede aprovechar. Publícalo de nuevo.
error-publish-too-large = Una publicación admite hasta 4 TiB. Publica partes más pequeñas.
error-publish-base-lost = Parte de la edición anterior ya no está en la red. Publica sin base.
error-publish-long-name = El nombre supera 1024 bytes. Cámbialo.
error-publish-unread = No se puede leer lo que se va a publicar: { $reason }.
error-publish-no-record = No se puede guardar el registro que permite reanudar una publicación: { $reason }.
error-stopped-part-way = { $reason } Se han gastado en ello al menos { $amount } de la cuota. Al repetir solo se paga el resto, salvo que lo subido haya cambiado.
error-source-unreadable = No se puede leer { $path }: { $reason }. Revisa la ruta y sus permisos.
error-source-changed = { $path } ha cambiado desde que se eligió, así que no hay clave. Publícalo de nuevo cuando sea definitivo.
error-source-removed = { $path } se movió o se borró después de elegirlo, así que no hay clave. Publícalo desde su nuevo lugar, o prescinde de él.
error-source-secret = { $path } contiene uno de los secretos del propio Lanternshelf, que nunca se publican. Exclúyelo.
error-source-unsearched = No se pudo revisar { $path } hasta el final en busca de secretos del propio Lanternshelf, así que no hay clave. Puede contener un archivo comprimido dañado: descomprímelo y publica su contenido. O inténtalo de nuevo, con un archivo si era una tubería.
error-source-home = { $path } es la carpeta de inicio de un cliente, cuyos secretos podrían identificarte. Elige otra carpeta.
error-source-holds-key = { $path } contiene una clave. La de una edición anterior abre todo lo que quitaste o cambiaste, así que exclúyelo. Si es de otra noticia, publica con --allow-keys-in y la ruta de este archivo, o '*' para una tubería.
error-source-folder = No se puede publicar { $path }: { $reason } Publica partes más pequeñas.
error-bad-pattern = No se puede usar un patrón de exclusión: { $reason }.
error-long-patterns = Los patrones son demasiados o demasiado largos. Usa menos, con `*` para lo que varía.
error-pattern-inside = El patrón «{ $pattern }» no puede excluir lo que hay dentro de { $path }, que va entero o no va. Quítalo de ahí, o exclúyelo entero, o indica solo las rutas que quieres.
error-pattern-unlisted = El patrón «{ $pattern }» no puede excluir lo que pueda haber dentro de { $path }, que es o contiene un archivo comprimido que no se puede listar. Descomprímelo o exclúyelo. Para enviarlo entero, escribe el patrón como «{ $whole }».
error-source-no-editions = Solo una carpeta puede ser una nueva edición de otra. Publica esto sin base.
error-source-unindexed = No se puede crear el índice de búsqueda en { $path }: { $reason }. Haz sitio, o publica sin índice.
error-not-cleaned = { $path } no se limpió: { $reason }.
error-none-cleaned = { $path } no contiene ningún archivo que se pudiera limpiar.
error-clean-other-format = no es JPEG, PNG, WebP, HEIC, MP4 ni MOV
error-clean-damaged = está dañado o incompleto
error-clean-too-large = una parte es demasiado grande
error-clean-unlisted = está codificado con «{ $name }», que puede contener detalles. Conviértelo y limpia el resultado
error-clean-layout = tiene una estructura inusual. Conviértelo y limpia el resultado
error-clean-broke-off = su lectura se interrumpió
error-clean-still-holds = su copia aún contendría: { $left }
error-clean-needs-recoding = tiene imagen o sonido que solo se quita recodificando: { $hidden }. Ejecuta `{ $command }` con la duración que debe reproducirse y limpia el resultado
error-clean-changed = cambió mientras se leía
error-clean-not-a-file = es un enlace o un archivo especial

## web/src/notices/posting.rs

error-post-title = Un título debe tener algo visible, y 1000 bytes como máximo.
error-post-secret-in-title = El título contiene uno de los secretos del propio Lanternshelf, que nunca se envían. Elige otro.
error-post-copies = Una noticia puede tener de 1 a 24 copias.
error-post-no-such-entry = El canal no tiene la entrada { $entry } en los servidores que responden. Si se confirmó, inténtalo más tarde.
error-post-shared-number = Varias entradas tienen ese número, así que no se envió nada. Indica cuál corrige esta: { $choices }. La vista previa muestra el título de la elegida.
error-post-choice = { $entry }
error-post-choice-correction = { $entry } (una corrección de { $old })
error-post-either = { $first }, o { $second }
error-post-outdated = La entrada { $entry } ya se corrigió, así que no se envió nada. La versión más reciente de la noticia es la entrada { $newest }. Para cambiarla, envía una corrección de la entrada { $newest }.
error-post-tangled = Esta ya es la entrada { $entry }, pero el canal tiene demasiadas ramas para confirmarlo. La próxima entrada nueva las une.
error-post-contested = Esta ya es la entrada { $entry }, pero otra tiene también ese número y puede ser la que se confirmó, así que no se envió nada. Si esta nunca mostró un número, envíala como corrección de la entrada { $entry }.
error-post-gap = Algunas entradas del canal hasta la n.º { $entry } no se pueden leer ahora, así que no se envió nada: esta podría repetir una o deshacer una corrección. Inténtalo más tarde. Si se han perdido y sabes que esta es nueva, añade --despite-gaps.
error-post-fewer-copies = Esta ya es la entrada { $entry }, con menos copias. Para añadir copias, envíala como corrección de esa entrada.
error-post-corrected = Esta ya es la entrada { $entry }, y la entrada { $by } la corrige, así que no se envió nada. Para recuperarla, envíala como corrección de la entrada { $by }.
error-post-maybe-corrected = La entrada { $entry } figura como corregida por la entrada { $by }, que puede ser de otra noticia, así que no se envió nada. Si es la misma noticia, corrige la entrada { $by }. Si no, envía esta como corrección de la entrada { $own }.
error-post-closed = El canal está cerrado. Crea uno nuevo.
error-post-spoiled = Otra persona con el secreto del canal lo ha dejado inservible. Ciérralo y crea uno nuevo.
error-post-newer = Lo último del canal lo escribió un Lanternshelf más reciente. Actualiza el programa.
error-post-no-quorum = Responden muy pocos servidores de la red, así que no se envió nada. Inténtalo más tarde.
error-post-unread = Las últimas entradas del canal no se pueden leer ahora. Inténtalo de nuevo.
error-post-contended = Demasiados equipos están enviando a este canal, así que no se envió nada. Inténtalo de nuevo.
error-post-full = Los servidores no tienen sitio para otro canal, o para más copias en este. Avisa a un custodio.
error-post-unconfirmed = Los servidores no la confirmaron, pero aún puede aparecer. Envía lo mismo otra vez: nada se añade dos veces.
error-post-story = No se puede leer la noticia: { $reason }
error-bad-label = Una entrada se indica por su número, o como 2-9f03c1aa si dos lo comparten.
error-no-feed-secret = Esto no es el secreto de un canal, que empieza por «shelfsecret1».
error-feed-secret-damaged = El secreto del canal está dañado: un carácter es incorrecto o falta. Cópialo de nuevo.
error-feed-secret-newer = El secreto del canal se creó con un Lanternshelf más reciente. Actualiza el programa.
error-feed-name = El nombre de un canal debe tener algo visible, y 160 bytes como máximo.
error-secret-in-feed-name = El nombre contiene uno de los secretos del propio Lanternshelf, y todos los lectores lo verían. Elige otro.
error-feed-name-taken = Demasiados archivos tienen este nombre. Elige otra carpeta.
error-feed-file-exists = { $path } ya existe, y se dejó como estaba. Elige otro nombre.
error-feed-file-unwritten = No se puede escribir { $path }: { $reason }.
error-bad-feed-file = No se puede usar { $path } como canal: { $reason }
error-feed-is-no-file = No se puede usar { $path } como canal: no es un archivo.
