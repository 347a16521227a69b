//! `show FILE` prints what a reader is shown of a file. `show FOLDER OUT` writes the text that is
//! searched in each of a folder's files to a file of its own, for comparing a search with `grep`.

use std::{
    error::Error,
    fs::{self, File},
    io::Write,
    ops::ControlFlow,
    path::{Path, PathBuf},
};

use shelf_document::{Extracted, Parser};

fn main() -> Result<(), Box<dyn Error>> {
    shelf_document::serve_if_worker();
    let mut parser = Parser::default();
    match &Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from))[..] {
        [file] => {
            let shown = parser.show(&file.to_string_lossy(), &fs::read(file)?);
            println!("{:#?}", shown.map_err(|error| error.to_string())?);
            Ok(())
        }
        [folder, out] => write_texts(&mut parser, folder, out),
        _ => Err("usage: show FILE, or show FOLDER OUT".into()),
    }
}

/// The text at a path goes to `PATH/.text`. It prints the paths at which something is missing.
fn write_texts(parser: &mut Parser, path: &Path, out: &Path) -> Result<(), Box<dyn Error>> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| {
            let name = entry?.file_name();
            write_texts(parser, &path.join(&name), &out.join(&name))
        });
    }
    let create = |at: &Path| fs::create_dir_all(at).and_then(|()| File::create(at.join(".text")));
    let (mut place, mut text, mut written) = (out.to_owned(), create(out)?, Ok(()));
    parser.extract(&path.to_string_lossy(), File::open(path)?, &mut |told| {
        match told {
            Extracted::Text(piece) => written = text.write_all(piece.as_bytes()),
            Extracted::Missing => println!("{}", place.display()),
            Extracted::Inner(inner) => {
                place = out.to_owned();
                place.extend(inner.split(['/', '\\']).filter(|name| *name != ".."));
                written = create(&place).map(|file| text = file);
            }
        }
        if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    })?;
    Ok(written?)
}
