//! What a coalition does after the founding: it takes applications, and its machines change.

use shelf_format::feed::FeedSecret;

use super::*;

impl Coalition {
    /// Makes and starts a server that applies. Returns its card.
    fn applicant(&mut self, name: &str, flags: &str) -> String {
        let address = self.next_address();
        let init = self.server(name, &format!("init --operator {name} {flags}"));
        let line =
            init.flag("--network", self.path("founding.toml")).flag("--address", address).ok();
        self.start("server", name);
        line.split(' ').next().unwrap().into()
    }

    /// Makes and starts a steward that waits to be added. Returns its card.
    fn candidate(&mut self, name: &str) -> String {
        let address = self.next_address();
        let card = self.steward(name, "init").flag("--address", address).ok();
        fs::copy(self.path("founding.toml"), self.path(name).join("network.toml")).unwrap();
        card.trim().into()
    }

    /// A network of 12 servers, of which `s0` has no disk. `founding.toml` is its first export.
    fn with_fleet(flags: &str) -> (Self, [String; 3], Vec<String>) {
        let mut net = Self::new();
        let stewards = net.found(&format!("--usual-capacity 16MiB {flags}"));
        net.steward("ann", "export").flag("--output", net.path("founding.toml")).ok();
        let flags = |index| if index == 0 { "--bandwidth 500Mbit/s" } else { "--capacity 16MiB" };
        let servers = (0..12).map(|it| net.applicant(&format!("s{it}"), flags(it))).collect();
        net.steward("ann", "approve 1-12").ok();
        eventually("bo hears of it", || net.status("bo")["servers"][11].is_object());
        net.steward("bo", "approve 1,2-12").ok();
        net.await_present(12);
        net.make_pass();
        crate::support::status_passes_after_start(&net.path("ann"));
        (net, stewards, servers)
    }

    /// Issues `pass`, and exports `founding.toml` anew.
    fn make_pass(&self) {
        let pass =
            self.steward("ann", "pass issue --unlimited").flag("--output", self.path("pass")).ok();
        self.steward("bo", &format!("pass accept {pass}")).ok();
        eventually("the pass is current", || self.status("ann")["passes"][0]["state"] == "current");
        self.steward("ann", "export").flag("--output", self.path("founding.toml")).ok();
    }

    /// Seeds the network and publishes a file, with the first export. Returns the file's key.
    fn publish(&self) -> String {
        fs::copy(self.path("founding.toml"), self.path("network.toml")).unwrap();
        let seed = program("steward seed --count 4").flag("--network", self.path("network.toml"));
        seed.flag("--pass", self.path("pass")).ok();
        self.start_client("pass");
        fs::write(self.path("memo"), "the first file").unwrap();
        self.client("publish --yes").arg(self.path("memo")).ok()
    }

    fn assert_fetches(&self, key: &str) {
        self.client("fetch --force").flag("--output", self.path("copy")).input(key).ok();
        assert_eq!(fs::read(self.path("copy")).unwrap(), b"the first file");
    }

    /// What a steward's status says of the server with this card's id.
    fn listed(&self, steward: &str, card: &str) -> Value {
        let servers = self.status(steward)["servers"].as_array().cloned().unwrap_or_default();
        let is_it = |it: &Value| it["card"].as_str().unwrap()[..64] == card[..64];
        servers.into_iter().find(is_it).unwrap_or_default()
    }

    fn check_says(&self, server: &str, words: &str) {
        let output = self.server(server, "check").output();
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(!output.status.success() && text.contains(words), "{text}");
    }

    fn approve_latest(&self) {
        for name in ["ann", "bo"] {
            let queue = self.steward(name, "queue").json();
            let number = &queue.as_array().unwrap().last().unwrap()["number"];
            self.steward(name, &format!("approve {number}")).ok();
        }
    }
}

#[test]
fn volunteers_apply_and_their_servers_change_in_place() {
    let (mut net, stewards, servers) = Coalition::with_fleet("");
    let status = net.status("ann");
    let houses = status["servers"].as_array().unwrap().iter().map(|it| it["house"].clone());
    assert!(HOUSES.iter().all(|house| houses.clone().filter(|it| it == house).count() == 4));
    let guard = net.listed("ann", &servers[0]);
    assert!(guard["house"] == "guard" && guard["bandwidth"] == 62_500_000, "{guard}");
    assert!(fs::metadata(net.path("s0/blocks")).unwrap().len() < 100_000);
    let says = || String::from_utf8(net.server("s0", "status").output().stdout).unwrap();
    eventually("the guard knows its house", || says().contains("a guard stores nothing"));

    eventually("cy takes over what the majority decided", || {
        servers.iter().all(|card| net.listed("cy", card)["votes"] == 3)
            && net.steward("cy", "queue").ok().matches("IN FORCE").count() == 12
    });
    net.steward("cy", "approve 1").ok();
    net.steward("cy", "approve 2-12").ok();
    assert_eq!(net.steward("cy", "queue").ok(), "");
    let revoked = net.applicant("brief", "");
    assert!(net.steward("cy", "status").ok().contains("Review 1 applications"));
    net.steward("ann", "approve 13").ok();
    let second = format!("second {}", &stewards[0][..8]);
    for verb in ["admit", "revoke"] {
        eventually("cy hears of it", || net.steward("cy", "status").ok().contains("Review 1 dec"));
        assert!(!net.steward("cy", &second).output().status.success());
        let seconded = net.steward("cy", &format!("{second} --yes")).ok();
        assert!(seconded.starts_with(verb) && seconded.lines().count() == 1, "{seconded}");
        assert_eq!(net.steward("cy", "queue").ok(), "");
        eventually("bo follows", || verb == "revoke" || net.listed("ann", &revoked)["votes"] == 3);
        net.steward("ann", "revoke").arg(&revoked).ok();
    }
    eventually("it is on no list", || net.listed("ann", &revoked).is_null());
    net.kill("cy");

    net.applicant("late", "--note \x1b[2Jhello");
    net.steward("ann", "approve 14 --house middle").fails_with(&["no disk"]);
    net.kill("ann");
    net.start("steward", "ann");
    eventually("ann is back", || net.status("ann")["caught_up"] == true);
    let queue = net.steward("ann", "queue").ok();
    assert!(queue.contains("hello") && !queue.contains('\x1b'), "{queue}");
    net.steward("ann", "reject 14").ok();
    net.steward("ann", "approve 14").fails_with(&["no application"]);

    let key = net.publish();
    let index = (1..12).find(|it| net.listed("ann", &servers[*it])["house"] == "middle").unwrap();
    let (name, card) = (&format!("s{index}"), &servers[index]);
    let settings = &format!("{name}/server.toml");
    net.server(name, "check").ok();
    for (capacity, waiting) in [("160MiB", 1), ("16MiB", 0)] {
        net.server(name, &format!("apply --capacity {capacity}")).ok();
        assert_eq!(net.steward("ann", "queue").ok().lines().count(), waiting);
    }
    net.edit(settings, "\"16 MiB\"", "\"256 MiB\"");
    net.edit(settings, "1000 Mbit/s", "300 Mbit/s");
    net.check_says(name, "count on a capacity of 16.0 MiB");
    net.check_says(name, "If you are shrinking it, put the new capacity in server.toml");
    assert!(net.server(name, "resize").ok().contains("Stop the server"));
    let before = net.server(name, "status").json();
    let address = net.next_address();
    net.kill(name);
    net.check_says(name, &format!("The port at {} is open", &card[65..]));
    net.server(name, "resize").ok();
    net.edit(settings, &card[65..], &address);
    net.start("server", name);
    eventually("it runs", || net.server(name, "status").output().status.success());
    let after = net.server(name, "status").json();
    // Its first round of repair may have dropped surplus copies by now.
    let counts = [&after["blocks"], &after["metrics"]["repair_surplus_removed_total"]];
    let kept: u64 = counts.iter().map(|it| it.as_u64().unwrap()).sum();
    assert!(before["blocks"] == kept && after["slots"].as_u64() > Some(4000), "{after}");
    net.check_says(name, &format!("but it is at {address}"));
    eventually("it is overdue", || net.listed("ann", card)["standing"] == "overdue");

    net.server(name, "apply").ok();
    net.approve_latest();
    eventually("the stewards follow it", || {
        let listed = net.listed("ann", card);
        assert!(listed["standing"] == "present" || listed["standing"] == "overdue", "{listed}");
        listed["card"].as_str().unwrap().ends_with(&address) && listed["standing"] == "present"
    });
    let listed = net.listed("ann", card);
    assert!(listed["points"] == 4096 && listed["bandwidth"] == 37_500_000, "{listed}");
    net.server(name, "check").ok();
    net.assert_fetches(&key);
}

#[test]
fn every_steward_is_replaced_and_the_first_export_still_works() {
    let (mut net, [ann, bo, cy], servers) = Coalition::with_fleet("--grace 4s");
    let key = net.publish();
    net.client("client stop").ok();
    let fingerprint = net.status("ann")["fingerprint"].clone();
    let change = |net: &Coalition, voters: [&str; 2], words: String| {
        for voter in voters {
            net.steward(voter, &format!("change {words}")).ok();
        }
        let card = words.rsplit(' ').next().unwrap();
        eventually("the change is in force", || {
            voters.iter().all(|it| net.status(it)["steward_cards"].to_string().contains(card))
        });
        net.steward(voters[0], &format!("change {words}")).ok();
    };

    net.kill("cy");
    let [dee, eli, fay] = ["dee", "eli", "fay"].map(|name| net.candidate(name));
    net.steward("ann", &format!("change replace {cy} {dee}")).fails_with(&["does not answer"]);
    net.steward("ann", &format!("change remove {bo}")).fails_with(&["too few"]);
    ["dee", "eli"].into_iter().for_each(|name| net.start("steward", name));
    eventually("dee waits", || net.status("dee")["is_steward"] == false);
    change(&net, ["ann", "bo"], format!("replace {} {dee}", &cy[..8]));
    net.kill("bo");
    change(&net, ["ann", "dee"], format!("replace {bo} {eli}"));

    net.kill("eli");
    let moved = net.next_address();
    net.edit("eli/steward.toml", &eli[65..], &moved);
    net.start("steward", "eli");
    change(&net, ["ann", "dee"], format!("move {}@{moved}", &eli[..64]));
    net.kill("ann");
    // This one starts when no steward in its file is left.
    net.start("steward", "fay");
    eventually("fay finds the stewards", || {
        net.status("fay")["steward_cards"].to_string().contains(&moved)
    });
    change(&net, ["dee", "eli"], format!("replace {ann} {fay}"));
    net.steward("dee", &format!("change add {ann}")).fails_with(&["only with a new key"]);
    net.kill("dee");

    let late = net.applicant("late", "--capacity 16MiB");
    net.steward("eli", "approve 1").ok();
    eventually("fay hears of it", || net.listed("fay", &late).is_object());
    net.steward("fay", &format!("second {eli} --yes")).ok();
    let front_page = FeedSecret::new([1; 32], "news").unwrap().address().expose_text();
    for name in ["eli", "fay"] {
        net.steward(name, "front-page").arg(&*front_page).ok();
    }
    eventually("it is admitted", || net.listed("fay", &late)["standing"] == "present");
    eventually("the fleet is measured", || net.status("fay")["room"]["free"].as_u64() > Some(0));
    eventually("there is a front page", || net.status("eli")["front_page"] == **front_page);
    assert!(servers.iter().all(|card| net.listed("fay", card)["standing"] == "present"));
    assert_eq!(net.status("fay")["fingerprint"], fingerprint);
    net.start_client("pass");
    eventually("the client follows", || net.client("client status").json()["servers"] == 13);
    net.assert_fetches(&key);
}

#[test]
fn stewards_that_are_all_restored_from_the_founding_get_their_lists_back() {
    let (mut net, stewards, servers) = Coalition::with_fleet("--grace 4s");
    let fleet: Vec<_> = (0..servers.len()).map(|index| format!("s{index}")).collect();
    eventually("a server has saved the lists", || {
        let saved = shelf_runtime::files::read_network(&net.path("s1/roster.toml"));
        saved.is_ok_and(|file| file.directory().current().len() == 12)
    });
    fleet.iter().for_each(|name| net.kill(name));
    STEWARDS.iter().for_each(|name| net.kill(name));
    let found = format!("found --private --usual-capacity 16MiB --grace 4s {}", stewards.join(" "));
    net.steward("ann", &found).fails_with(&["already has a network"]);
    for name in STEWARDS {
        for file in fs::read_dir(net.path(name)).unwrap().map(Result::unwrap) {
            let is_kept = |kept| file.file_name() == kept;
            if !["identity.key", "steward.toml", "network.toml"].into_iter().any(is_kept) {
                fs::remove_file(file.path()).unwrap();
            }
        }
        net.start("steward", name);
    }
    eventually("they hear each other", || net.status("ann")["stewards_heard"] == 2);
    let status = net.steward("ann", "status").output();
    let problems = String::from_utf8(status.stderr).unwrap();
    assert!(!status.status.success() && problems.matches("no saved lists").count() == 3);
    fleet.iter().for_each(|name| net.start("server", name));
    net.await_present(12);
    eventually("all are well", || net.steward("ann", "status").output().status.success());
}

#[test]
fn a_stewards_damaged_files_are_named_and_fetched_again() {
    let (mut net, ..) = Coalition::with_fleet("--grace 4s");
    eventually("cy has saved the table", || {
        let saved = shelf_runtime::files::read_network(&net.path("cy/roster.toml"));
        saved.is_ok_and(|file| file.directory().current().len() == 12)
    });
    net.kill("cy");
    let mut damaged = fs::read(net.path("cy/decisions")).unwrap();
    damaged[20] ^= 1;
    fs::write(net.path("cy/decisions"), &damaged).unwrap();
    net.steward("cy", "run").fails_with(&["decisions", "damaged", "delete it"]);
    assert_eq!(fs::read(net.path("cy/decisions")).unwrap(), damaged);

    fs::remove_file(net.path("cy/decisions")).unwrap();
    net.edit("cy/roster.toml", "table = \"\"\"\n", "table = \"\"\"\nAAAA");
    let seed = program("steward seed").flag("--network", net.path("cy/roster.toml"));
    seed.flag("--pass", net.path("pass")).fails_with(&["snapshot", "damaged"]);
    net.start("steward", "cy");
    eventually("cy has the roster again", || net.status("cy")["servers"][11].is_object());

    net.kill("cy");
    let log = |net: &Coalition| fs::read_to_string(net.path("cy/steward.log")).unwrap();
    assert!(!log(&net).contains("passes.ledger was cut short"));
    let names = ["decisions", "passes.ledger"];
    names.iter().for_each(|name| fs::write(net.path("cy").join(name), &damaged[..9]).unwrap());
    net.start("steward", "cy");
    eventually("cy names both files", || {
        names.iter().all(|name| log(&net).contains(&format!("{name} was cut short")))
    });
    eventually("cy runs", || net.status("cy")["servers"][11].is_object());
}

#[test]
fn a_port_speed_is_applied_for_approved_and_changed_in_place() {
    let (mut net, stewards, servers) = Coalition::with_fleet("");
    assert_eq!(net.listed("ann", &servers[0])["port"], 62_500_000);
    let card = net.applicant("metered", "--bandwidth 20TB/month --port-speed 1Gbit/s");
    net.kill("bo");
    net.start("steward", "bo");
    eventually("bo is back", || net.status("bo")["caught_up"] == true);
    assert!(net.steward("bo", "queue").ok().contains("port speed 1000 Mbit/s"));
    net.approve_latest();
    net.await_present(13);
    let listed = net.listed("cy", &card);
    assert!(listed["port"] == 125_000_000 && listed["bandwidth"] == 2_279_202, "{listed}");
    assert_eq!(listed["is_new"], true);
    assert!(net.server("metered", "status --json").ok().contains("savings_repair_percent"));
    let worth = net.status("cy")["worth"].clone();
    assert!(worth["narrowest"] == "guard" && worth["visits_an_hour"]["guard"].as_u64() > Some(0));

    net.edit("metered/server.toml", "\nport_speed = \"1000", "\nport_speed = \"300");
    assert!(net.server("metered", "check").ok().contains("do not list port_speed"));
    net.server("metered", "apply").ok();
    let queue = net.steward("ann", "queue").json();
    let change = queue.as_array().unwrap().last().unwrap();
    assert_eq!(change["change"], "port speed 1000 Mbit/s to 300 Mbit/s");
    net.steward("ann", &format!("approve {}", change["number"])).ok();
    net.steward("cy", &format!("second {} --yes", &stewards[0][..8])).ok();
    eventually("it is in force", || net.listed("bo", &card)["port"] == 37_500_000);

    net.edit("metered/server.toml", "\nport_speed = \"300", "\nport_speed = \"3");
    net.server("metered", "apply").fails_with(&["at least the bandwidth"]);
}

#[test]
fn b3027_the_free_room_follows_a_publish_within_a_grace_period_and_shows_its_age() {
    let (net, _, _) = Coalition::with_fleet("--grace 4s");
    let free = |status: &Value| status["room"]["free"].as_u64().unwrap_or(0);
    eventually("the room is measured", || free(&net.status("ann")) > 50_000_000);
    let before = free(&net.status("ann"));
    net.publish();
    // Holders used to repeat their answer for twelve grace periods.
    let published = std::time::Instant::now();
    let status = std::cell::RefCell::new(Value::Null);
    eventually("it is measured again", || {
        let waited = published.elapsed().as_secs();
        status.replace(net.status("ann"));
        status.borrow()["room_age_seconds"].as_u64().is_some_and(|age| age + 2 < waited)
    });
    assert!(free(&status.borrow()) < before - 8_000_000, "B3027: {}", status.borrow()["room"]);
    assert!(net.steward("ann", "status").ok().contains(" s ago"));
}

#[test]
fn b2200_a_large_admission_joins_in_steps_by_default_and_those_that_wait_are_told() {
    let (mut net, _, _) = Coalition::with_fleet("");
    let key = net.publish();
    let cards =
        Vec::from_iter((0..20).map(|it| net.applicant(&format!("n{it}"), "--capacity 16MiB")));
    for name in ["ann", "bo"] {
        net.steward(name, "approve 13-32").ok();
    }
    // The founders have not settled yet, so a tenth must stay under three servers.
    net.await_present(29);
    let is_waiting = |card: &String| net.listed("ann", card)["standing"] == "waiting";
    let waiting = Vec::from_iter((0..20).filter(|it| is_waiting(&cards[*it])));
    assert_eq!(waiting.len(), 3);
    net.check_says(&format!("n{}", waiting[0]), "waits for its turn");
    net.assert_fetches(&key);
}

#[test]
fn b5010_the_status_fails_and_names_the_house_once_the_smaller_one_is_full() {
    let mut net = Coalition::new();
    net.found("--usual-capacity 16MiB --grace 20s");
    net.steward("ann", "export").flag("--output", net.path("founding.toml")).ok();
    for index in 0..12 {
        let capacity = ["8MiB", "8MiB", "64MiB"][index % 3];
        net.applicant(&format!("s{index}"), &format!("--capacity {capacity}"));
        let approve = format!("approve {} --house {}", index + 1, HOUSES[index % 3]);
        STEWARDS[..2].iter().for_each(|name| drop(net.steward(name, &approve).ok()));
    }
    net.await_present(12);
    net.make_pass();
    net.publish();
    let is_refused = |bytes: usize| {
        let content = std::iter::repeat_with(shelf_runtime::random::<32>).take(bytes / 32);
        fs::write(net.path("memo"), Vec::from_iter(content.flatten())).unwrap();
        let output = net.client("publish --yes").arg(net.path("memo")).output();
        String::from_utf8_lossy(&output.stderr).contains("network is full")
    };
    eventually("a large file is refused", || is_refused(1_500_000));
    eventually("the status says that all are", || {
        let status = if is_refused(32) { net.status("ann") } else { return false };
        status["problems"].to_string().contains("Publishes are refused")
            && status["next"].to_string().contains("running out among the middles")
            && status["room_for_files"].as_u64().is_some_and(|it| it < 2 << 20)
    });
}
