//! What a field holds, going by its name. XMP, PDF, PNG, audio tags and others share this table.

use crate::Kind::{self, *};

/// Ignores case, punctuation, and anything up to the last dot, as in `com.apple.quicktime.model`.
pub fn kind_of(name: &str) -> Option<Kind> {
    let name = plain(name);
    Some(match name.as_str() {
        "gpslatitude" | "gpslongitude" | "gpslongtitude" | "gpsdestlatitude"
        | "gpsdestlongitude" | "gpscoordinates" | "gpsposition" | "latitude" | "longitude"
        | "iso6709" => Position,
        "city" | "state" | "provincestate" | "country" | "countryname" | "countrycode"
        | "location" | "locationname" | "sublocation" | "gpsareainformation" | "ciadrcity"
        | "ciadrctry" | "ciadrextadr" | "ciadrpcode" | "ciadrregion" => Place,
        "xoriginatingip" | "xsenderip" | "xforwardedfor" => NetworkAddress,
        "creator" | "initialcreator" | "author" | "artist" | "albumartist" | "byline"
        | "composer" | "performer" | "lyricist" | "conductor" | "director" | "photographer"
        | "credit" | "imagecreatorname" | "creatorname" => Author,
        "lastmodifiedby" | "lastsavedby" | "printedby" | "operator" | "editor" | "checkedby"
        | "captionwriter" | "encodedby" | "engineer" | "typist" => Editor,
        "owner" | "ownername" | "cameraownername" | "copyrightownername" => Owner,
        "personinimage"
        | "persondisplayname"
        | "contributor"
        | "manager"
        | "contact"
        | "contactinfo"
        | "citelwork"
        | "authoremaildisplayname"
        | "licensorname" => Person,
        "ciemailwork" | "authoremail" => MailAddress,
        "userid" | "username" | "accountid" | "uname" => Account,
        "company" | "organization" | "organisation" | "publisher" | "department" => Organisation,
        "rights" | "copyright" => Copyright,
        _ if ["serialnumber", "serialno", "serial"].iter().any(|end| name.ends_with(end)) => Serial,
        "hostcomputer" => Computer,
        "make" | "model" | "manufacturer" | "lens" | "lensmodel" => Model,
        "software" | "creatortool" | "producer" | "application" | "generator" | "encoder"
        | "softwareagent" | "xmptk" | "useragent" | "xmailer" => Software,
        "created" | "modified" | "date" | "createdate" | "creationdate" | "moddate"
        | "modifydate" | "metadatadate" | "datecreated" | "datetimeoriginal" | "creationtime"
        | "datetime" | "datetimedigitized" | "gpstimestamp" | "lastprinted" | "printdate"
        | "when" => Time,
        "documentid" | "originaldocumentid" | "instanceid" | "imageuniqueid" | "identifier"
        | "messageid" | "documentancestors" => Id,
        _ => return None,
    })
}

/// Whether a value is a latitude and a longitude: as in ISO 6709, such as `+10.5+020.5/`, or
/// under the name of a place also as two numbers with fractions.
pub fn is_coordinates(value: &str, is_place: bool) -> bool {
    let value = value.trim();
    let has_digits = |number: &str, counts: [usize; 3]| {
        let (whole, fraction) = number.split_once('.').unwrap_or((number, ""));
        let is_number = whole.bytes().chain(fraction.bytes()).all(|it| it.is_ascii_digit());
        is_number && counts.contains(&whole.len()) && (is_place || !fraction.is_empty())
    };
    let mut signed = value.split(['+', '-', '/']);
    if let (Some(""), Some(north), Some(east)) = (signed.next(), signed.next(), signed.next())
        && has_digits(north, [2, 4, 6])
        && has_digits(east, [3, 5, 7])
    {
        return true;
    }
    let numbers = value.split([',', ';', ' ']).filter(|it| !it.is_empty());
    let is_angle = |it: &str| it.contains('.') && it.parse().is_ok_and(|it: f64| it.abs() <= 180.0);
    is_place && numbers.take(2).filter(|it| is_angle(it)).count() == 2
}

/// Whether a field of unknown name holds a flag, a count or a small number, which name nobody.
pub fn is_setting(name: &str, value: &str) -> bool {
    if value.contains(|it: char| it.is_alphabetic() || it == char::REPLACEMENT_CHARACTER) {
        return ["true", "false"].iter().any(|flag| value.eq_ignore_ascii_case(flag));
    }
    let labels = ["id", "no", "nr", "number", "phone", "badge", "staff", "employee", "room"];
    let plain = plain(name);
    let is_label = labels.iter().any(|end| plain.ends_with(end));
    is_measure(name) || !is_label && value.matches(char::is_numeric).count() < 4
}

/// Whether programs write counts, sizes, geometry or their own version under this name.
pub fn is_measure(name: &str) -> bool {
    let words = "version revision count pages words characters characterswithspaces lines paragraphs \
        slides totaltime editingcycles width height length size dimension resolution \
        tracknumber discnumber indices x y z matrix viewbox";
    // The name's last word starts after a sign, or at a capital that follows a small letter.
    let pairs = name.char_indices().zip(name.chars().skip(1));
    let starts = pairs.filter(|((_, this), next)| {
        !this.is_alphanumeric() || this.is_lowercase() && next.is_uppercase()
    });
    let last = starts.last().map_or(name, |((at, this), _)| &name[at + this.len_utf8()..]);
    [plain(name), plain(last)].iter().any(|name| words.split(' ').any(|word| word == name))
}

fn plain(name: &str) -> String {
    let last = name.rsplit('.').next().unwrap_or_default().chars().take(80);
    last.filter(char::is_ascii_alphanumeric).map(|it| it.to_ascii_lowercase()).collect()
}
