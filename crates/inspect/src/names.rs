//! What a field holds, going by its name. XMP, PDF, PNG, audio tags and others share this table.

use crate::Kind::{self, *};

/// Ignores case, punctuation, and anything up to the last dot, as in `com.apple.quicktime.model`.
pub fn kind_of(name: &str) -> Option<Kind> {
    let last = name.rsplit('.').next().filter(|last| last.len() <= 40)?;
    let mut name = last.to_ascii_lowercase();
    name.retain(|character| character.is_ascii_alphanumeric());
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
        "serialnumber" | "bodyserialnumber" | "lensserialnumber" | "cameraserialnumber" => Serial,
        "hostcomputer" => Computer,
        "make" | "model" | "manufacturer" | "lens" | "lensmodel" => Model,
        "software" | "creatortool" | "producer" | "application" | "generator" | "encoder"
        | "softwareagent" | "xmptk" | "useragent" | "xmailer" => Software,
        "created" | "modified" | "date" | "createdate" | "creationdate" | "moddate"
        | "modifydate" | "metadatadate" | "datecreated" | "datetimeoriginal" | "creationtime"
        | "lastprinted" | "printdate" | "when" => Time,
        "documentid" | "originaldocumentid" | "instanceid" | "imageuniqueid" | "identifier"
        | "messageid" | "documentancestors" => Id,
        _ => return None,
    })
}
