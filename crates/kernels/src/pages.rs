//! Memory straight from the kernel, for everything that a node's budget names.

use std::io;
use std::marker::PhantomData;
use std::ops::{Deref, DerefMut};

use bytemuck::Pod;
use memmap2::{Advice, MmapMut};

const PAGE_BYTES: usize = 4096;

/// A zeroed, page-aligned array, on huge pages where the kernel grants them.
pub struct Pages<T> {
    /// None for the default, empty array.
    map: Option<MmapMut>,
    len: usize,
    element: PhantomData<T>,
}

impl<T: Pod> Pages<T> {
    /// The memory that an array of `len` takes.
    pub fn bytes_for(len: u64) -> u64 {
        (len * size_of::<T>() as u64).max(1).next_multiple_of(PAGE_BYTES as u64)
    }

    /// Maps the array. Its pages become resident when they are first written.
    pub fn new(len: usize) -> io::Result<Self> {
        let map = MmapMut::map_anon(Self::bytes_for(len as u64) as usize)?;
        // Only speed depends on it.
        map.advise(Advice::HugePage).ok();
        Ok(Self { map: Some(map), len, element: PhantomData })
    }

    /// Maps the array and makes it resident now, so that a lack of memory shows at once.
    pub fn resident(len: usize) -> io::Result<Self> {
        let mut pages = Self::new(len)?;
        Self::touch(&mut pages);
        Ok(pages)
    }

    /// Makes a stretch of a new array resident.
    pub fn touch(items: &mut [T]) {
        items.iter_mut().step_by(PAGE_BYTES.div_ceil(size_of::<T>())).for_each(|item| *item = T::zeroed());
    }
}

impl<T> Default for Pages<T> {
    fn default() -> Self {
        Self { map: None, len: 0, element: PhantomData }
    }
}

impl<T: Pod> Deref for Pages<T> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        self.map.as_ref().map_or(&[], |map| bytemuck::cast_slice(&map[..self.len * size_of::<T>()]))
    }
}

impl<T: Pod> DerefMut for Pages<T> {
    fn deref_mut(&mut self) -> &mut [T] {
        let bytes = self.len * size_of::<T>();
        self.map.as_mut().map_or(&mut [], |map| bytemuck::cast_slice_mut(&mut map[..bytes]))
    }
}
