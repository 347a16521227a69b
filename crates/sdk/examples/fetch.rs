// Fetches the key on standard input: `fetch NETWORK.TOML HOME OUTPUT`.

use std::{env, error::Error, io, path::Path};

use shelf_sdk::{FileKey, Machine, Progress, Service, home::Home, saving::Destination};

pub async fn fetch(key: &str, [network, home, output]: [&Path; 3]) -> Result<(), Box<dyn Error>> {
    // The home pins this client's guards, so use the same one every time.
    let home = Home::at(home)?;
    home.create()?;
    if home.network()?.is_none() {
        home.save_network(&shelf_sdk::read_network(network)?)?;
    }
    let service = Service::start(&Machine::on_current_runtime(), home)?;

    let progress = Progress::default();
    service.save(&FileKey::find(key)?, Destination::new(output), &progress).await?;
    println!("Saved {} verified bytes.", progress.done());
    Ok(service.save_roster()?)
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let paths: Vec<_> = env::args_os().skip(1).collect();
    let [network, home, output] = &paths[..] else {
        return Err("usage: fetch NETWORK.TOML HOME OUTPUT".into());
    };
    fetch(&io::read_to_string(io::stdin())?, [network, home, output].map(Path::new)).await
}
