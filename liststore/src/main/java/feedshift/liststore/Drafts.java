package feedshift.liststore;

import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Memory for a batch's first short blocks. Most of a live step's are only summed with stored ones,
 * so they lie side by side in a few long blocks, which are freed together. A draft's tag is 0.
 */
final class Drafts {
  private static final int LIVE_STEP_BYTES = 512 << 10;

  /**
   * An import's steps are larger, and may take this part of the reserve. The append needs as much
   * again while the drafts are still there, and the reserve must have that for eight builders.
   */
  private static final int RESERVE_PART = 64;

  private final Blocks blocks;
  private final int unitBits;
  private final int sheetBytes;
  private final long mostSheets;
  private final IntArrayList sheets = new IntArrayList();
  private int next;
  private int unitsLeft;

  Drafts(Blocks blocks) {
    this.blocks = blocks;
    unitBits = blocks.pages.unitBits;
    sheetBytes = blocks.allocator.mostBlockBytes();
    long mostBytes = Math.max(LIVE_STEP_BYTES, blocks.pages.reserveBytes() / RESERVE_PART);
    mostSheets = Math.min(mostBytes, blocks.pages.spareBytes(Pages.Use.BUILD) / 16) / sheetBytes;
  }

  static boolean isDraft(Blocks blocks, int block) {
    return blocks.pages.getShort(block, 0) == 0;
  }

  boolean fits(int bytes) {
    return bytes > 0 && bytes <= sheetBytes / 2 && sheets.size() < mostSheets;
  }

  int take(int bytes) {
    int units = Math.ceilDiv(bytes, 1 << unitBits);
    if (units > unitsLeft) {
      sheets.add(blocks.allocator.take(sheetBytes));
      // The first unit has the sheet's own tag.
      next = sheets.topInt() + 1;
      unitsLeft = (sheetBytes >> unitBits) - 1;
    }
    int draft = next;
    next += units;
    unitsLeft -= units;
    blocks.pages.setShort(draft, 0, 0);
    return draft;
  }

  void free() {
    while (!sheets.isEmpty()) {
      blocks.allocator.free(sheets.popInt());
    }
  }
}
