//! The shapes of paths, mail addresses and accounts, in any script.

use std::sync::LazyLock;

use regex::bytes::{Captures, Regex};

use crate::{Kind, metadata::decode};

/// Where Windows XP keeps its users' folders.
const OLD_USERS: &str = "Documents and Settings";
/// The scripts that put no space between a name and the words around it.
const UNSPACED: &str = r"\p{Han}\p{Hiragana}\p{Katakana}\p{Hangul}\p{Thai}";
/// Other folders at the root of a Unix system that people work in.
const ROOTS: &str = "root|u|u[0-9]{1,2}|mnt|srv|scratch|data|work|nfs|afs|gpfs|lustre|export|storage|sdcard|cygdrive|tmp";
/// Folders that sort users' folders.
const GROUPS: &str = "users|people|staff|students|[a-z]";
/// How far back a path may still be part of a web address.
const ADDRESS_BYTES_MAX: usize = 256;

/// What is searched.
#[derive(Clone, Copy, PartialEq)]
pub enum Source {
    /// Known to be text.
    Text,
    /// Bytes of unknown layout, where the shortest shapes turn up by chance.
    Data,
}

/// Gives the value of a match in the searched bytes, unless it is noise.
type Judge = fn(&Captures, &[u8], Source) -> Option<String>;

static SHAPES: LazyLock<Vec<(Kind, Regex, Judge)>> = LazyLock::new(|| {
    let folder = r#"(?-u:[^\x00-\x1f\x7f\\/:*?"<>|])"#;
    // A letter or digit, which may be one byte of an older encoding.
    let word = &format!(r"(?:[\w--[{UNSPACED}]]|(?-u:[\xc0-\xff]))");
    let unspaced = &format!("[{UNSPACED}]");
    let letter = &format!(r"[\p{{L}}\p{{M}}--[{UNSPACED}]]");
    // A path's last name, which nothing closes.
    let last = &format!(r"(?<last>{unspaced}+|(?:{word}|[.$~-])+(?: \p{{Lu}}{word}*)*)?");
    let mail = format!(
        r"(?:{word}(?:{word}|[.+'-])*|{unspaced}+[0-9._]*)@(?:(?:{word}(?:{word}|-)*|{unspaced}+)\.)+(?<end>xn--[a-z0-9]+|[a-z]{{2,}}|[A-Z]{{2,}}|{letter}{{2,}}|{unspaced}{{2,}})"
    );
    let shapes: [(Kind, String, Judge); 13] = [
        (Kind::MailAddress, mail, mail_address),
        // Windows, with a drive or a server.
        (Kind::Folder, format!(r"(?<root>[A-Za-z]:\\+)(?<folders>(?:{folder}+\\+)*){last}"), path),
        (
            Kind::Folder,
            format!(r"(?<root>\\\\\w[\w.$-]+\\)(?<folders>(?:{folder}+\\)*){last}"),
            path,
        ),
        (
            Kind::Folder,
            format!(r"(?-u:\b)(?<root>[A-Za-z]:/)(?<folders>(?:{folder}+/)+){last}"),
            path,
        ),
        (Kind::Folder, format!(r"(?:file|smb|afp|nfs):(/+(?:{folder}+[/\\])+)"), first_group),
        // Unix and macOS. Old Excel and Mac OS separate folders with 0x03 and a colon.
        (
            Kind::Folder,
            format!(r"/(?:home[0-9]?|[Uu]sers|Volumes|media|{OLD_USERS})/{folder}+"),
            home,
        ),
        (Kind::Folder, format!(r"(?-u:^|[^\w./:-])(/(?:{ROOTS})/(?:{folder}+/)+)"), first_group),
        (Kind::Folder, format!(r"((?:Users|{OLD_USERS})[\x03:\\]{folder}+)[\x03:]"), first_group),
        // Larger sites keep users a level further down.
        (
            Kind::Folder,
            format!(
                r"/(?:home[0-9]?|[Uu]sers|Volumes|media)/(?:(?:{GROUPS})/)*{folder}+/(?:{folder}+/|{last})"
            ),
            deep_home,
        ),
        (Kind::Folder, format!(r"(?-u:^|[^\w:\\])(\\(?i:users)\\{folder}+)\\"), first_group),
        (
            Kind::Folder,
            format!(
                r"(?-u:^|[\s\x22'=>(])(//(?<host>(?-u:[A-Za-z][\w.-]+|(?:\d+\.){{3}}\d+))/(?:{folder}+/)+)"
            ),
            share,
        ),
        // Windows, SharePoint, OneDrive and Exchange accounts.
        (
            Kind::Account,
            r"(?-u)(S-1-5-21(?:-\d+){3,4}|/personal/\w+_\w+|docs\.live\.net/\w+)".into(),
            first_group,
        ),
        (Kind::Account, format!(r"(?i-u:/cn=recipients/cn=)((?:{word}|[ .-])+)"), first_group),
    ];
    let compile = |shape: &str| Regex::new(shape).expect("the tests compile every pattern");
    shapes.into_iter().map(|(kind, shape, judge)| (kind, compile(&shape), judge)).collect()
});

/// Whether `bytes` may hold a shape. Most values do not.
pub fn may_match(bytes: &[u8]) -> bool {
    let holds = |word: &&str| memchr::memmem::find(bytes, word.as_bytes()).is_some();
    memchr::memchr3(b'@', b'\\', b'/', bytes).is_some()
        || ["S-1-5", "Users", "Documents"].iter().any(holds)
}

/// The details in `bytes`.
pub fn find(bytes: &[u8], source: Source) -> impl Iterator<Item = (Kind, String)> {
    SHAPES.iter().flat_map(move |(kind, shape, judge)| {
        let values = shape.captures_iter(bytes).filter_map(move |it| judge(&it, bytes, source));
        values.map(|value| (*kind, value))
    })
}

fn first_group(found: &Captures, _: &[u8], _: Source) -> Option<String> {
    Some(decode(&found[1]).replace('\x03', "\\"))
}

fn mail_address(found: &Captures, _: &[u8], source: Source) -> Option<String> {
    let (whole, end) = (&found[0], &found["end"]);
    let (name, domain) = whole.split_at(memchr::memchr(b'@', whole)?);
    let has_plain_end =
        end.iter().all(u8::is_ascii_lowercase) || end.iter().all(u8::is_ascii_uppercase);
    let is_usual = name.len() >= 2 && domain.len() >= end.len() + 4 && has_plain_end;
    let foreign_bytes = whole.iter().filter(|byte| !byte.is_ascii()).count();
    let is_plausible = match str::from_utf8(whole) {
        Ok(text) => (is_usual && foreign_bytes == 0) || text.chars().count() >= 12,
        Err(_) => is_usual && whole.len() >= 12 && foreign_bytes <= whole.len() / 4,
    };
    (source == Source::Text || is_plausible).then(|| decode(whole).into())
}

/// A Windows path, without its last name if that is a file's.
fn path(found: &Captures, all: &[u8], source: Source) -> Option<String> {
    let (root, folders) = (&found["root"], &found["folders"]);
    let last = decode(found.name("last").map_or(&[][..], |it| it.as_bytes()));
    let last = last.trim_end_matches('.');
    let names = folders.split(|byte| b"\\/".contains(byte)).filter(|name| !name.is_empty());
    let names = Vec::from_iter(names);
    let is_plain =
        |name: &[u8]| name.iter().all(|it| it.is_ascii_alphanumeric() || b" _~.$-".contains(it));
    let stands_alone = !all[..found.get(0)?.start()].last().is_some_and(u8::is_ascii_alphanumeric);
    let is_plausible = match (source, &names[..]) {
        (Source::Text, []) => stands_alone && !root[0].is_ascii_lowercase() && !last.is_empty(),
        // Windows lets no name end in a space.
        (Source::Text, [first, ..]) => !first.ends_with(b" "),
        (Source::Data, []) => false,
        (Source::Data, [first, ..]) if first.len() >= 3 && is_plain(first) => true,
        (Source::Data, [_]) => false,
        (Source::Data, _) => {
            names.iter().any(|name| name.len() >= 3 && is_plain(name))
                || (folders.len() >= 12 && str::from_utf8(folders).is_ok())
        }
    };
    let is_home = |name: &&[u8]| {
        ["users", "home", "homes", OLD_USERS]
            .iter()
            .any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
    };
    let is_folder = !last.contains('.') || names.last().is_none_or(is_home);
    is_plausible
        .then(|| [&*decode(root), &decode(folders), if is_folder { last } else { "" }].concat())
}

/// A path below the users' folders, without its last name if that is a file's.
fn deep_home(found: &Captures, all: &[u8], source: Source) -> Option<String> {
    let path = home(found, all, source)?;
    let (folders, last) = path.trim_end_matches('.').rsplit_once('/')?;
    // Below a domain, such as CORP, a name with a dot is a user's.
    let is_file = last.contains('.') && folders.rsplit('/').next()?.contains(char::is_lowercase);
    let path = format!("{folders}/{}", if is_file { "" } else { last });
    // The user's folder alone has a shape of its own.
    (path.trim_end_matches('/').matches('/').count() > 2).then_some(path)
}

/// A server's share. Markup writes a web address in the same way, as in `src="//example.org/a/b"`.
fn share(found: &Captures, all: &[u8], source: Source) -> Option<String> {
    let is_domain =
        found["host"].contains(&b'.') && found["host"].iter().any(u8::is_ascii_alphabetic);
    let is_value = found[0].first().is_some_and(|it| b"\"'=".contains(it));
    first_group(found, all, source).filter(|_| !(is_domain && is_value))
}

/// A user's folder, at any depth of a path that is not a web address.
fn home(found: &Captures, all: &[u8], _: Source) -> Option<String> {
    let start = found.get(0)?.start();
    let before = &all[start.saturating_sub(ADDRESS_BYTES_MAX)..start];
    let is_part = |byte: &&u8| byte.is_ascii_alphanumeric() || b"/.:_~-".contains(byte);
    let before = &before[before.len() - before.iter().rev().take_while(is_part).count()..];
    let first = before.split(|byte| *byte == b'/').next()?;
    let is_host = first.contains(&b'.') && first.last().is_some_and(u8::is_ascii_alphabetic);
    let is_address = is_host || first.starts_with(b"http");
    // Documents keep their own pictures in a folder of this name.
    let is_inner = found[0].starts_with(b"/media/")
        && !before.ends_with(b"/run")
        && before.last().is_some_and(|last| !b"/:".contains(last));
    (!is_address && !is_inner).then(|| decode(&found[0]).into())
}
