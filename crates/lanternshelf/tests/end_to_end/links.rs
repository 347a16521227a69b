//! Links for chats, which lead to the site that a network names.

use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};
use serde_json::json;

use crate::{
    page::Site,
    support::{Net, program},
};

const SITE: &str = "https://example.org/Read/";

fn drawing_of(text: &str) -> String {
    let code = QrCode::with_error_correction_level(text, EcLevel::L).unwrap();
    code.render::<Dense1x2>().build() + "\n"
}

#[test]
fn a_link_leads_to_the_networks_site_and_keeps_the_case_of_its_paths() {
    let net = Net::shared();
    let home = net.publisher("--lane desk");
    home.write("memo", "the minister knew");
    let publish_at = |site| home.run("publish --yes memo").flag("--link", site);
    publish_at(SITE).fails_with(&["names no site"]);

    let named = home.at("named.toml");
    let export = |site| {
        let steward = program("steward export").flag("--dir", net.dir().join("stewards/0"));
        steward.flag("--output", &named).flag("--site", site)
    };
    let refused = export("https://example.org/#x").output();
    assert!(!named.exists() && String::from_utf8_lossy(&refused.stderr).contains("write it as"));
    export(SITE).ok();
    home.run("client start").flag("--network", &named).fails_with(&["client stop"]);
    home.run("client stop").ok();
    home.run("client start").flag("--network", &named).ok();
    // The home must remember it.
    home.run("client stop").ok();
    home.run("client start").ok();

    let link = publish_at(SITE).ok();
    home.assert_fetches(&link, &home.at("memo"));
    let key = link.trim().strip_prefix(&format!("{SITE}#")).unwrap();
    let (pasted, capitals) = (format!("{key}?path=(a/B.txt)"), key.to_uppercase());
    let bare = format!("{capitals}?path=(a/B.txt)");
    assert_eq!(home.run("qr").input(&pasted).ok(), drawing_of(&bare));
    let qr_at = |site| home.run("qr").flag("--link", site).input(&pasted);
    assert_eq!(qr_at(SITE).ok(), drawing_of(&format!("{SITE}#{bare}")));

    // B3820: the file may be a stranger's, so its site gets no key that the user does not send there.
    for chosen in ["https://example.com/Read/", "https://example.org/Other/"] {
        publish_at(chosen).fails_with(&[SITE, chosen]);
        qr_at(chosen).fails_with(&[SITE, chosen]);
    }
    let mut page = Site::at(&home.run("open --no-browser").flag("--downloads", home.at("")).ok());
    page.enter();
    let item = page.call("open", json!({ "key": key }))["item"].clone();
    assert_eq!(page.call("link", json!({ "item": item })), key);
}
