//! Commands that are given a link with a path.

use crate::support::Net;

#[test]
fn no_command_answers_for_what_lies_outside_a_links_path() {
    let net = Net::shared();
    let home = net.publisher("--lane newsroom");
    home.write("leak/fees.txt", "harbour fees");
    home.write("leak/shelf1/fees.txt", "quay fees");
    home.write("leak/shelf10/fees.txt", "quay fees");
    let key = home.publish("leak");
    let [folder, file] =
        ["shelf1", "shelf1/fees.txt"].map(|it| format!("{}?path=({it})", key.trim()));
    for link in [&folder, &file] {
        assert_eq!(home.run("list").input(link).ok(), "9\tshelf1/fees.txt\n");
        for words in ["fees", "quay fees"] {
            let found = home.run("search").arg(words).input(link).json();
            assert!(
                found["total"] == 1 && found["results"][0]["path"] == "shelf1/fees.txt",
                "{found}"
            );
        }
        home.run("search harbour").input(link).fails_with(&["found: 0"]);
        home.run("check").input(link).ok();
    }
    home.run("list --in shelf10").input(&folder).fails_with(&["outside"]);
    home.fetch(&folder, "out").flag("--only", "fees.txt").fails_with(&["outside"]);
    home.fetch(&folder, "out").flag("--only", "shelf1/fees.txt").ok();
    assert_eq!(home.read("out"), b"quay fees");
}
