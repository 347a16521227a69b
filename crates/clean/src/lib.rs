//! Copies a photo or a video without the details that could identify its source.
//!
//! [`shelf_inspect::clean`] says what a copy keeps. This crate writes it to disk, checks it again,
//! and only then gives it a name. The original is only read.

mod draft;

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use draft::Draft;
pub use draft::Error;
use shelf_format::printable::printable_path;
use shelf_inspect::Checker;
pub use shelf_inspect::clean::Refusal;

/// What every user must be told of a clean copy.
pub const CAUTION: &str = "The picture itself can still identify the camera, by its sensor's noise \
    and its way of coding. What it shows and its sound can identify a place or a person.";

/// What the folder of copies is called, unless the user names it.
const FOLDER_NAME: &str = "cleaned";

/// Where the copy of a file, or the folder of a folder's copies, is to go.
#[derive(Clone, Copy)]
pub enum Output<'a> {
    /// At this path, which must be free.
    Named(&'a Path),
    /// In this folder, under a free name that says nothing of the source.
    Inside(&'a Path),
}

/// A clean copy on the disk.
pub struct Saved {
    /// Where it is.
    pub path: PathBuf,
    /// The original's SHA-256, in hexadecimal.
    pub original_hash: String,
    /// The kinds of detail that the check found in the original, the most telling first.
    pub removed: Vec<&'static str>,
}

/// Hears of each original, with its copy or why it has none.
pub type Tell<'a> = &'a mut dyn FnMut(&Path, Result<Saved, Error>) -> Result<()>;

/// Cleans a file or a folder, and returns what it made. It fails if no file could be cleaned.
///
/// A folder's copies are numbered in one new folder, since the names of subfolders are details too.
/// It takes only `files`, which must be those that a publish of the folder would take. Any other,
/// such as a deleted photo, would come back under a name that nothing leaves out.
pub fn clean(path: &Path, files: Vec<PathBuf>, output: Output, tell: Tell) -> Result<PathBuf> {
    let shown = printable_path(path);
    let found = path.metadata().with_context(|| format!("cannot read {shown}"))?;
    let above = output.folder()?;
    if found.is_dir() {
        ensure!(
            !above.starts_with(path.canonicalize()?),
            "the copies would be inside {shown}, which is never changed. Put them elsewhere"
        );
        return clean_folder(path, files, output.path(FOLDER_NAME, ""), tell);
    }
    ensure!(found.is_file(), "{shown} is not cleaned: it is not a file or a folder");
    let draft = draft::clean(&mut Checker::default(), path, &above);
    let draft = draft.with_context(|| format!("{shown} is not cleaned"))?;
    let copy = output.path(draft.medium.noun(), draft.medium.extension());
    tell(path, Ok(save(draft, copy.clone())?))?;
    Ok(copy)
}

fn clean_folder(
    folder: &Path,
    mut files: Vec<PathBuf>,
    output: PathBuf,
    tell: Tell,
) -> Result<PathBuf> {
    fs::create_dir(&output).with_context(|| cannot_create(&output))?;
    let mut checker = Checker::default();
    let mut count = 0;
    files.sort();
    for file in files {
        let draft = match file.symlink_metadata() {
            Ok(found) if found.is_file() => draft::clean(&mut checker, &file, &output),
            Ok(_) => Err(Error::NotAFile),
            Err(error) => Err(error.into()),
        };
        match draft {
            Ok(draft) => {
                count += 1;
                let name =
                    format!("{}-{count:03}.{}", draft.medium.noun(), draft.medium.extension());
                tell(&file, Ok(save(draft, output.join(name))?))?;
            }
            Err(error) => tell(&file, Err(error))?,
        }
    }
    if count == 0 {
        let _ = fs::remove_dir(&output);
        bail!("{} holds no file that could be cleaned", printable_path(folder));
    }
    Ok(output)
}

impl Output<'_> {
    /// The folder that will hold it, with links resolved. It fails if its name is taken.
    fn folder(self) -> Result<PathBuf> {
        match self {
            Self::Inside(folder) => folder.canonicalize().with_context(|| cannot_create(folder)),
            Self::Named(path) => {
                ensure!(
                    is_free(path),
                    "{} already exists. Choose another name",
                    printable_path(path)
                );
                let find = || std::path::absolute(path)?.with_file_name("").canonicalize();
                find().with_context(|| cannot_create(path))
            }
        }
    }

    /// Its path. A neutral name that is taken gets a number.
    fn path(self, noun: &str, extension: &str) -> PathBuf {
        let folder = match self {
            Self::Named(path) => return path.into(),
            Self::Inside(folder) => folder,
        };
        let names = [noun.into()].into_iter().chain((2_u64..).map(|it| format!("{noun}-{it}")));
        let mut paths = names.map(|name| folder.join(name).with_extension(extension));
        paths.find(|path| is_free(path)).expect("the numbers do not end")
    }
}

fn is_free(path: &Path) -> bool {
    path.symlink_metadata().is_err()
}

fn cannot_create(path: &Path) -> String {
    format!("cannot create {}", printable_path(path))
}

/// Gives the draft its name, and replaces nothing.
fn save(draft: Draft, path: PathBuf) -> Result<Saved> {
    let named = draft.path.persist_noclobber(&path).map_err(io::Error::from);
    named.with_context(|| cannot_create(&path))?;
    Ok(Saved { path, original_hash: draft.original_hash, removed: draft.removed })
}
