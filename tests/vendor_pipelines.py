"""The floating-point preprocessing of scikit-image, TorchXRayVision and MONAI, on gray levels from 0 to 255."""

import numpy as np
import skimage.transform
from PIL import Image


def resize_float_image(pixels, height, width, resample=Image.BILINEAR):
    return np.asarray(Image.fromarray(pixels.astype(np.float32)).resize((width, height), resample))


def resize_with_skimage(pixels, height, width, **options):
    return skimage.transform.resize(pixels.astype(np.float32), (height, width), preserve_range=True, **options)


def resize_like_torch_area(pixels, height, width):
    """adaptive_avg_pool2d, which is the default of MONAI's Resize."""
    for count in (height, width):
        length = len(pixels)
        windows = [pixels[index * length // count : -(-(index + 1) * length // count)] for index in range(count)]
        pixels = np.swapaxes([window.mean(axis=0) for window in windows], 0, 1)
    return pixels


def run_xrv_pipeline(pixels, size):
    """normalize(), XRayCenterCrop and XRayResizer. The result spans [-1024, 1024]."""
    side = min(pixels.shape)
    top, left = (length // 2 - side // 2 for length in pixels.shape)
    values = (2 * (pixels[top : top + side, left : left + side] / 255) - 1) * 1024
    return resize_with_skimage(values, size, size, mode="constant")


def run_monai_pipeline(pixels, height, width):
    """LoadImage, ScaleIntensity and Resize. The result spans [0, 1]."""
    return resize_like_torch_area((pixels.T - pixels.min()) / np.ptp(pixels), height, width)
