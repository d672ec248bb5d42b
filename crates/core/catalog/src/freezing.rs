//! Taking an [`Image`] a few disks at a time, while the log goes on being applied.
//!
//! Freezing all the pages of 60 million records at once would stop the master for tens of milliseconds.
//!
//! Invariant: a page is frozen before its first change since the image began, so all pages show that one moment.

use crate::{Catalog, Image, NamespaceNumber, pages::FrozenPage};

/// The pages that have been frozen for an image so far.
#[derive(Debug)]
pub(crate) struct FrozenSoFar {
    /// By page number. Later pages were added after the image began.
    is_owed: Vec<bool>,
    /// By namespace number.
    pages: Vec<Vec<FrozenPage>>,
}

impl FrozenSoFar {
    /// Whether the image still lacks this page. From now on it counts as frozen.
    #[inline]
    pub fn take_owed(&mut self, page: usize) -> bool {
        self.is_owed.get_mut(page).is_some_and(std::mem::take)
    }

    pub fn add(&mut self, namespace: NamespaceNumber, page: FrozenPage) {
        self.pages[namespace.0 as usize].push(page);
    }
}

/// An image that lacks some of its records. It belongs to the catalog that began it.
#[derive(Debug)]
#[must_use]
pub struct PartialImage {
    image: Image,
    /// Those of the image's namespaces, in its order.
    numbers: Vec<NamespaceNumber>,
    /// How many of them are complete.
    done: usize,
}

impl Catalog {
    /// # Panics
    /// If an earlier one is not complete.
    pub fn begin_image(&mut self) -> Box<PartialImage> {
        let so_far =
            FrozenSoFar { is_owed: vec![true; self.pages.len()], pages: vec![Vec::new(); self.namespaces.len()] };
        assert!(self.pages.for_image.replace(so_far).is_none(), "began two images at once");
        let numbers = self.namespaces().map(|(number, _)| number).collect();
        let mut image = self.image_without_records();
        image.runs = self.runs.freeze();
        Box::new(PartialImage { image, numbers, done: 0 })
    }

    /// Freezes whole namespaces until it has passed `most_pages`. Gives the image back as the error if more are left.
    pub fn continue_image(
        &mut self,
        mut partial: Box<PartialImage>,
        most_pages: usize,
    ) -> Result<Image, Box<PartialImage>> {
        let mut pages_seen = 0;
        while let Some(&number) = partial.numbers.get(partial.done) {
            if pages_seen >= most_pages {
                return Err(partial);
            }
            // One that has been forgotten since had each of its pages frozen as it changed.
            if let Some(namespace) = &self.namespaces[number.0 as usize] {
                pages_seen += self.pages.freeze_for_image(&namespace.list);
            }
            partial.done += 1;
        }
        let mut so_far = self.pages.for_image.take().expect("this catalog began the image");
        let PartialImage { mut image, numbers, .. } = *partial;
        for (frozen, number) in image.namespaces.iter_mut().zip(numbers) {
            frozen.pages = std::mem::take(&mut so_far.pages[number.0 as usize]);
        }
        Ok(image)
    }
}
