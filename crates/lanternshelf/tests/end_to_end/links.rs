//! Links for chats, which lead to the site that a network names.

use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

use crate::support::{Net, program};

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
    home.run("publish --yes --link memo").fails_with(&["names no site"]);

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

    let link = home.run("publish --yes --link memo").ok();
    home.assert_fetches(&link, &home.at("memo"));
    let key = link.trim().strip_prefix(&format!("{SITE}#")).unwrap();
    let (pasted, capitals) = (format!("{key}?path=(a/B.txt)"), key.to_uppercase());
    let bare = format!("{capitals}?path=(a/B.txt)");
    assert_eq!(home.run("qr").input(&pasted).ok(), drawing_of(&bare));
    assert_eq!(home.run("qr --link").input(&pasted).ok(), drawing_of(&format!("{SITE}#{bare}")));
}
